package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/url"
	"os"
	"runtime"
	"runtime/debug"
	"strconv"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"syncset/internal/auth"
	"syncset/internal/config"
	controllerclient "syncset/internal/controller/client"
	"syncset/internal/core/replication"
	"syncset/internal/frontend"
	"syncset/internal/metrics"
	"syncset/internal/node"
)

// shutdownStepTimeout bounds each of draining the HTTP server and handing off the node's roles.
const shutdownStepTimeout = 10 * time.Second

func newNodeCommand() *cobra.Command {
	defaults := replication.NewDefaultOptions()
	options := node.Options{
		LogSegmentSize: int64(16 * config.MiB),
		DiskReserve:    int64(2 * config.GiB), RecoveryRate: int64(100 * config.MiB),
		MinPartitionSize: int64(defaults.MinPartitionSize),
	}
	var httpListen string
	var security config.Security
	command := &cobra.Command{
		Use:               "node",
		Short:             "Run one storage node",
		Long:              "Run one storage node. On SIGINT or SIGTERM it finishes its requests and hands off its primaries first.",
		Args:              cobra.NoArgs,
		PersistentPreRunE: prepareServer,
		RunE: func(command *cobra.Command, _ []string) error {
			// The node takes zero for the default, which somebody who passes it does not mean.
			for _, name := range []string{"log-retention-size", "scrub-rate"} {
				if flag := command.Flags().Lookup(name); flag.Changed && flag.Value.String() == "0" {
					return fmt.Errorf("--%s is 0, expected a positive size", name)
				}
			}
			if !command.Flags().Changed("memory-budget") {
				options.MemoryBudget = node.GetDefaultMemoryBudget(options.DataDirectory)
			}
			return runNode(command.Context(), options, httpListen, security)
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.Name, "name", "", "name, unique among the nodes (required)")
	flags.StringVar(&options.Rack, "rack", "", "failure domain; copies of a shard go to different racks (default: --name)")
	flags.StringVar(&options.DataDirectory, "data-dir", "", "data directory (required)")
	addConversionFlag(flags, &options.ConvertsData)
	flags.StringVar(&options.HTTPURL, "http-advertise", "", "URL that clients use (default: from --http-listen)")
	flags.StringVar(&options.TransportListen, "transport-listen", "127.0.0.1:9300", "HOST:PORT for other nodes")
	flags.StringVar(&options.TransportAdvertise, "transport-advertise", "", "HOST:PORT that other nodes dial (default: --transport-listen)")
	flags.Var((*config.ByteSize)(&options.MemoryBudget), "memory-budget", "memory of the process under load, besides about 29 KB per active connection (default: 1/256 of the disk, at least 1GiB, and at most half of the memory)")
	flags.Var((*config.ByteSize)(&options.LogSegmentSize), "log-segment-size", "size of one log file")
	flags.Var((*config.ByteSize)(&options.LogRetentionSize), "log-retention-size", "log kept so that a returning node needs no full copy (default: 1/400 of the disk, at least 2GiB)")
	flags.DurationVar(&options.LogRetentionAge, "log-retention-age", 12*time.Hour, "age after which that log is discarded")
	flags.Var((*config.ByteSize)(&options.DiskReserve), "disk-reserve", "free space below which writes are refused; at most a tenth of the disk")
	flags.Var((*config.ByteSize)(&options.RecoveryRate), "recovery-rate", "bytes per second of snapshot transfers in each direction, and of catching up from the log")
	flags.Var((*config.ByteSize)(&options.ScrubRate), "scrub-rate", "bytes per second at which all stored files are checked in the background (default: the disk's size in 84 hours, at least 4MiB)")
	flags.DurationVar(&options.ScrubInterval, "scrub-interval", time.Minute, "shortest pause before such a check; a long check is followed by three times its duration")
	flags.DurationVar(&options.FailureTimeout, "failure-timeout", defaults.FailureTimeout, "time without progress after which a replica's removal is requested")
	flags.DurationVar(&options.TombstoneRetention, "tombstone-retention", defaults.TombstoneRetention, "time that a deleted document's version is remembered")
	flags.Var((*config.ByteSize)(&options.MinPartitionSize), "min-partition-size", "size of documents from which a shard may start a new partition, even without a retention; 0 prevents that")
	addFrontendFlags(flags, &options, &httpListen, &security)
	repositories := &options.Repositories
	flags.StringSliceVar(&repositories.Paths, "repository-path", nil, "directory, shared by all nodes, that may contain snapshot repositories of type fs")
	flags.StringVar(&repositories.S3.Endpoint, "s3-endpoint", "", "URL of the server for snapshot repositories of type s3")
	flags.StringVar(&repositories.S3.Region, "s3-region", "", "region of that server (default: that of each bucket)")
	flags.StringVar(&repositories.S3.AccessKeyID, "s3-access-key-id", "", "access key for that server")
	flags.StringVar(&repositories.S3.SecretKeyFile, "s3-secret-key-file", "", "file with the secret of that key")
	flags.StringVar(&repositories.S3.CredentialsFile, "s3-credentials-file", "", "AWS credentials file, whose profile [default] has the key and any session token; instead of --s3-access-key-id")
	flags.BoolVar(&repositories.S3.UsesInstanceRole, "s3-instance-role", false, "request credentials for the role of the EC2 instance, ECS task or EKS pod; instead of a key")
	flags.StringVar(&repositories.S3.RoleEndpoint, "s3-role-endpoint", "", "URL of the service that has those credentials (default: that of AWS)")
	flags.StringVar(&repositories.S3.CAFile, "s3-ca-file", "", "PEM file with the authorities of the S3 server's certificate (default: those of the system)")
	requireFlags(command, "name", "data-dir", "controllers")
	return command
}

// addFrontendFlags registers the flags that nodes and gateways share.
func addFrontendFlags(flags *pflag.FlagSet, options *node.Options, httpListen *string, security *config.Security) {
	flags.StringSliceVar(&options.Controllers, "controllers", nil, "HOST:PORT of each controller (required)")
	flags.StringVar(httpListen, "http-listen", "127.0.0.1:9200", "HOST:PORT for clients")
	flags.DurationVar(&options.MaxBatchInterval, "max-batch-interval", 3*time.Millisecond, "longest wait of a request for others to share its fsync and packets; 0 disables it")
	flags.DurationVar(&options.MaxQueueDelay, "max-queue-delay", 50*time.Millisecond, "latency to which a node limits its requests in flight under overload")
	security.AddFlags(flags)
}

func runNode(ctx context.Context, options node.Options, httpListen string, security config.Security) (err error) {
	options.TLS, err = security.LoadTLS(
		config.Listener{FlagName: "http-listen", Address: httpListen, Advertised: options.HTTPURL},
		config.Listener{FlagName: "transport-listen", Address: options.TransportListen, Advertised: options.TransportAdvertise})
	if err != nil {
		return err
	}
	if err := validateAdvertisedAddresses(options); err != nil {
		return err
	}
	return serveClients(ctx, options, httpListen, security, func(options node.Options) (*node.Node, error) { return node.StartWhenSpaceAllows(ctx, options) })
}

// serveClients runs the result of start behind the HTTP server until ctx ends. security must have loaded options.TLS.
func serveClients(ctx context.Context, options node.Options, httpListen string, security config.Security, start func(node.Options) (*node.Node, error)) error {
	reloadOnHangup(&security)
	address, listen, err := reserveAddress(httpListen)
	if err != nil {
		return fmt.Errorf("--http-listen: %w", err)
	}
	if options.HTTPURL == "" {
		host := config.GetHostName(httpListen)
		if !config.IsDialableHost(host) {
			host = config.GetHostName(cmp.Or(options.TransportAdvertise, options.TransportListen, "localhost"))
		}
		options.HTTPURL = getHTTPScheme(options) + "://" + net.JoinHostPort(host, strconv.Itoa(address.Port))
	}
	options.Recorder, options.Logger = metrics.NewRecorder(), slog.Default()
	if os.Getenv("GOMEMLIMIT") == "" {
		// The collector counts ballast as live data, but its pages are never resident.
		ballast := make([]byte, options.GetBallastSize())
		defer runtime.KeepAlive(ballast)
		debug.SetMemoryLimit(options.GetGoMemoryLimit() + int64(len(ballast)))
	}
	running, err := start(options)
	if err != nil {
		return err
	}
	listener, err := listen()
	if err != nil {
		return errors.Join(fmt.Errorf("--http-listen: %w", err), running.Close())
	}
	server := frontend.NewServer(frontend.Options{
		Backend: running, Users: running, Recorder: options.Recorder, MemoryBudget: options.MemoryBudget / 4, TLS: options.TLS,
		OpenAccess: auth.OpenAccess{AllowsAnyHost: security.IsInsecure, AdvertisedHost: config.GetHostName(options.HTTPURL)},
	})
	go func() {
		if err := server.Serve(listener); err != nil {
			running.ReportFailure(fmt.Errorf("serve --http-listen: %w", err))
		}
	}()
	failure := running.Wait(ctx)
	if failure != nil && !errors.As(failure, &controllerclient.RemovalError{}) {
		return failure
	}
	drainContext, cancelDrain := context.WithTimeout(context.Background(), shutdownStepTimeout)
	defer cancelDrain()
	if err := server.Shutdown(drainContext); err != nil {
		options.Logger.Warn("stopping with requests in progress", "error", err)
	}
	if failure != nil {
		return failure // A removed node has answered its requests, and has no role to hand off.
	}
	handoffContext, cancelHandoff := context.WithTimeout(context.Background(), shutdownStepTimeout)
	defer cancelHandoff()
	running.HandOff(handoffContext)
	return running.Close()
}

// reserveAddress checks that text can be bound. Until listen, clients are refused: a listener would queue them for as
// long as the node opens its storage, and they would not try another node. A port that the system has chosen has no
// clients yet, and stays bound so that no other socket gets it.
func reserveAddress(text string) (address *net.TCPAddr, listen func() (net.Listener, error), err error) {
	listener, err := net.Listen("tcp", text)
	if err != nil {
		return nil, nil, err
	}
	address = listener.Addr().(*net.TCPAddr)
	if _, port, _ := net.SplitHostPort(text); port != strconv.Itoa(address.Port) {
		return address, func() (net.Listener, error) { return listener, nil }, nil
	}
	return address, func() (net.Listener, error) { return net.Listen("tcp", text) }, listener.Close()
}

func getHTTPScheme(options node.Options) string {
	if options.TLS != nil {
		return "https"
	}
	return "http"
}

// validateAdvertisedAddresses refuses an address that would be registered in the cluster state, and
// that no peer or client could dial.
func validateAdvertisedAddresses(options node.Options) error {
	address := cmp.Or(options.TransportAdvertise, options.TransportListen)
	host, port, _ := net.SplitHostPort(address)
	if number, err := strconv.ParseUint(port, 10, 16); err != nil || !config.IsDialableHost(host) || number == 0 && options.TransportAdvertise != "" {
		return fmt.Errorf("other nodes cannot dial %q; set --transport-advertise to this node's HOST:PORT", address)
	}
	if options.HTTPURL == "" {
		return nil
	}
	if parsed, err := url.Parse(options.HTTPURL); err != nil || parsed.Scheme != "http" && parsed.Scheme != "https" || !config.IsDialableHost(parsed.Hostname()) {
		return fmt.Errorf("--http-advertise is %q, expected %s://HOST:PORT", options.HTTPURL, getHTTPScheme(options))
	}
	return nil
}

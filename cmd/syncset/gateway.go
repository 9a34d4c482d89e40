package main

import (
	"os"
	"runtime/debug"

	"github.com/spf13/cobra"

	"syncset/internal/config"
	"syncset/internal/core/replication"
	"syncset/internal/node"
	"syncset/internal/resources"
)

// gatewayGCPercent applies within --memory-budget. A collection scans every connection, and delays the requests of a busy
// gateway. See journal/stripes.md.
const gatewayGCPercent = 400

func newGatewayCommand() *cobra.Command {
	options := node.Options{MemoryBudget: resources.GetDefaultMemoryBudget(0)}
	var httpListen string
	var security config.Security
	command := &cobra.Command{
		Use:   "gateway",
		Short: "Run a node without data on an application's host",
		Long: "Serve the HTTP API of a node, and send each request straight to its shard's primary. When a node fails, the gateway\n" +
			"retries for its clients, and applies no write twice. It keeps nothing on disk, and can start and stop at any time.\n" +
			"In secure mode, give it a certificate from 'syncset certs --gateway'.",
		Example:           "  syncset gateway --controllers c1:9400,c2:9400,c3:9400 --tls-dir gateway-tls",
		Args:              cobra.NoArgs,
		PersistentPreRunE: prepareServer,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if options.TLS, err = security.LoadTLS(config.Listener{FlagName: "http-listen", Address: httpListen}); err != nil {
				return err
			}
			if os.Getenv("GOGC") == "" {
				debug.SetGCPercent(gatewayGCPercent)
			}
			return serveClients(command.Context(), options, httpListen, security, node.StartGateway)
		},
	}
	hostName, _ := os.Hostname() // Without one, --name is required.
	flags := command.Flags()
	flags.StringVar(&options.Name, "name", hostName, "name in status reports")
	flags.IPVar(&options.SourceIP, "source-ip", nil, "local address from which to connect to nodes and controllers (default: chosen by the system)")
	flags.Var((*config.ByteSize)(&options.MemoryBudget), "memory-budget", "memory of the process under load, besides about 29 KB per active connection; a quarter of it holds requests and responses")
	flags.DurationVar(&options.FailureTimeout, "failure-timeout", replication.NewDefaultOptions().FailureTimeout, "the nodes' --failure-timeout; a silent node is reported after a fraction of it")
	addFrontendFlags(flags, &options, &httpListen, &security)
	requireFlags(command, "controllers")
	return command
}

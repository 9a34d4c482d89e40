package main

import (
	"os"
	"runtime"

	"github.com/spf13/cobra"

	"syncset/internal/config"
	"syncset/internal/controller"
	"syncset/internal/core/failover"
	"syncset/internal/httpapi/catalog"
)

// maxControllerThreadCount limits the idle threads that each heartbeat wakes. With 1,000 nodes and 32
// threads, that was half of the leader's CPU time. See journal/control-plane-sessions.md.
const maxControllerThreadCount = 4

func newControllerCommand() *cobra.Command {
	options := controller.Options{
		Failover: failover.GetDefaultOptions(), BuildAutoCreatedIndex: catalog.BuildAutoCreatedIndex, ValidateAdminRequest: catalog.ValidateAdminRequest,
		AddsMetadata: catalog.AddsMetadata, CheckMetadataGrowth: catalog.CheckMetadataGrowth,
		ListOmittedAdminRequests: catalog.ListOmittedAdminRequests,
	}
	var security config.Security
	command := &cobra.Command{
		Use:   "controller",
		Short: "Run one process of the control plane",
		Long: "Run one process of the control plane. With an empty data directory it waits for `syncset init`,\n" +
			"for `syncset add-controller`, or for the leader to replace the controller of the same name and address.",
		Args:              cobra.NoArgs,
		PersistentPreRunE: prepareServer,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			options.TLS, err = security.LoadTLS(config.Listener{FlagName: "listen", Address: options.ListenAddress, Advertised: options.AdvertiseAddress})
			if err != nil {
				return err
			}
			reloadOnHangup(&security)
			if os.Getenv("GOMAXPROCS") == "" {
				runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), maxControllerThreadCount))
			}
			running, err := controller.Start(options)
			if err != nil {
				return err
			}
			if err := running.Wait(command.Context()); err != nil {
				return err // Close could wait for the failed disk.
			}
			running.TransferLeadership()
			return running.Close()
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.Name, "name", "", "name, unique among the controllers (required)")
	flags.StringVar(&options.Rack, "rack", "", "failure domain, named as for the nodes; status uses it to check that elections survive a rack's loss")
	flags.StringVar(&options.DataDirectory, "data-dir", "", "data directory (required)")
	addConversionFlag(flags, &options.ConvertsData)
	flags.StringVar(&options.ListenAddress, "listen", "127.0.0.1:9400", "HOST:PORT for nodes and other controllers")
	flags.StringVar(&options.AdvertiseAddress, "advertise", "", "HOST:PORT that other processes dial (default: --listen)")
	flags.DurationVar(&options.ElectionTimeout, "election-timeout", controller.DefaultElectionTimeout, "silence of the leader after which another is elected")
	flags.DurationVar(&options.Failover.FailureTimeout, "failure-timeout", options.Failover.FailureTimeout, "silence of a node after which it is declared down")
	flags.DurationVar(&options.Failover.RebuildDelay, "rebuild-delay", options.Failover.RebuildDelay, "time that a node may be down before its copies are rebuilt elsewhere")
	flags.IntVar(&options.Failover.PeersPerNode, "peers-per-node", options.Failover.PeersPerNode, "number of other nodes that each node should share shards with")
	flags.IntVar(&options.Failover.MaxRecoveriesPerNode, "max-recoveries-per-node", options.Failover.MaxRecoveriesPerNode, "concurrent rebuilds per node")
	security.AddFlags(flags)
	requireFlags(command, "name", "data-dir")
	return command
}

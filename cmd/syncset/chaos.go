package main

import (
	cryptorand "crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/spf13/cobra"

	"syncset/internal/tools/chaos"
)

func newChaosCommand() *cobra.Command {
	var options chaos.Options
	var isSecure bool
	command := &cobra.Command{
		Use:   "chaos",
		Short: "Inject faults into a new local cluster under load, and check every response",
		Long: "Start a local cluster, kill, pause and partition its processes, exhaust their descriptors, and fail, fill, hang, wipe and roll back their disks.\n" +
			"Then it reads back every key, checks that each is linearizable, and compares all copies. It prints one JSON line,\n" +
			"and exits non-zero on a violation, an unexpected process exit, or a cluster that does not recover. Needs Linux.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := options.Validate(); err != nil {
				return err
			}
			if !command.Flags().Changed("seed") {
				options.Seed = uint64(rand.Uint32())
			}
			if !command.Flags().Changed("port") {
				if err := options.Cluster.ReservePorts(); err != nil {
					return err
				}
			}
			if isSecure {
				options.AdminPassword = cryptorand.Text()
			}
			options.Progress = command.ErrOrStderr()
			return runInDataDirectory(&options.Cluster.DataDirectory, "syncset-chaos-", func() error {
				fmt.Fprintf(options.Progress, "seed %d; data, logs and history in %s\n", options.Seed, options.Cluster.DataDirectory)
				result, err := chaos.Run(command.Context(), options)
				return errors.Join(err, json.NewEncoder(command.OutOrStdout()).Encode(result))
			})
		},
	}
	flags := command.Flags()
	options.Cluster.AddFlags(flags)
	flags.Lookup("port").DefValue = "a free port"
	flags.StringVar(&options.Cluster.DataDirectory, "data-dir", "", "empty directory for data, logs and the history (default: a temporary one, kept only after a failure)")
	flags.DurationVar(&options.Duration, "duration", time.Minute, "time during which faults are injected")
	flags.Uint64Var(&options.Seed, "seed", 0, "seed of the faults and operations (default: random)")
	flags.IntVar(&options.ShardCount, "shards", 6, "number of shards, each with 3 copies")
	flags.BoolVar(&isSecure, "secure", false, "use mutual TLS, HTTPS and authentication")
	flags.IntVar(&options.Rate, "rate", 1000, "requests per second")
	flags.StringSliceVar(&options.Faults, "faults", chaos.GetFaultNames(), "kinds of faults")
	return command
}

package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"syncset/internal/core/cluster"
	"syncset/internal/tools/admin"
)

func newFinalizeUpgradeCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "finalize-upgrade", Short: "Enable this release's features once every process runs it", Args: cobra.NoArgs,
		Long: "Raise the cluster version, which enables this release's formats and features. It is refused while a\n" +
			"node, gateway or controller runs the previous release. Afterwards that release can no longer join the cluster\n" +
			"or open its data directories. The command is safe to repeat.",
	}
	return bindOperation(command, time.Minute, func(ctx context.Context, operator admin.Operator, _ []string) (string, error) {
		return fmt.Sprintf("The cluster version is %d.", cluster.LatestVersion), operator.FinalizeUpgrade(ctx)
	})
}

func addConversionFlag(flags *pflag.FlagSet, convertsData *bool) {
	flags.BoolVar(convertsData, "convert-data", false, "convert a data directory of format version 1 to 3, after a full stop of the cluster; a rollback is then impossible")
}

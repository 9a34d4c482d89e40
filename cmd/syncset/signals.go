package main

import (
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"syncset/internal/config"
)

// prepareServer is the PersistentPreRunE of a process that must outlive its terminal, and a closed or
// blocked standard error.
func prepareServer(command *cobra.Command, arguments []string) error {
	signal.Ignore(syscall.SIGHUP, syscall.SIGPIPE)
	command.SetErr(config.NewLogWriter(command.ErrOrStderr(), func(lineCount int64) {
		slog.Warn("dropped log lines because standard error was blocked", "line_count", lineCount)
	}))
	return command.Root().PersistentPreRunE(command, arguments)
}

// reloadOnHangup makes SIGHUP reload the certificates. Call it after security.LoadTLS.
func reloadOnHangup(security *config.Security) {
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	go func() {
		for range hangups {
			security.ReloadTLS()
		}
	}()
}

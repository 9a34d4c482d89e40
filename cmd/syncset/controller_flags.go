package main

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"syncset/internal/config"
	"syncset/internal/transport"
)

// controllerFlags are the flags of the commands that dial controllers directly.
type controllerFlags struct {
	addresses []string
	timeout   time.Duration
	security  config.Security
}

func (f *controllerFlags) addFlags(command *cobra.Command, usage string) {
	command.Flags().StringSliceVar(&f.addresses, "controllers", nil, usage)
	command.Flags().DurationVar(&f.timeout, "timeout", 30*time.Second, "time to wait for the controllers")
	f.security.AddDialFlags(command.Flags())
}

// runWithEndpoint calls run with an endpoint that only dials, and a context that ends at --timeout.
func (f *controllerFlags) runWithEndpoint(command *cobra.Command, run func(context.Context, *transport.Endpoint) error) error {
	tlsConfig, err := f.security.LoadTLS()
	if err != nil {
		return err
	}
	endpoint, err := transport.Listen(transport.Options{TLS: tlsConfig})
	if err != nil {
		return err
	}
	defer endpoint.Close()
	ctx, cancel := context.WithTimeout(command.Context(), f.timeout)
	defer cancel()
	return run(ctx, endpoint)
}

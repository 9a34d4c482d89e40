package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"syncset/internal/auth"
	"syncset/internal/controller/client"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/catalog"
	"syncset/internal/service"
	"syncset/internal/transport"
)

const adminUserName = "admin"

func newResetAdminCommand() *cobra.Command {
	var flags controllerFlags
	var source passwordFlags
	command := &cobra.Command{
		Use:   "reset-admin",
		Short: "Create or replace the user \"admin\", authorized by a cluster certificate instead of a password",
		Long:  "Give the user \"admin\" the grant admin:* and the given password, or a random one that is printed.",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			// The command cannot query the nodes, so it waits for as long as a node's change of users does at most.
			saveAdmin, err := prepareAdmin(command, source, catalog.NodeQueryTimeout+service.MinDetectedPause)
			if err != nil {
				return err
			}
			return flags.runWithEndpoint(command, func(ctx context.Context, endpoint *transport.Endpoint) error {
				return saveAdmin(ctx, endpoint, flags.addresses)
			})
		},
	}
	flags.addFlags(command, "HOST:PORT of the controllers, comma-separated (required)")
	source.addFlags(command, "admin-password")
	requireFlags(command, "controllers", "tls-dir")
	return command
}

// prepareAdmin validates the password before anything is changed, and returns the function that
// saves the user through the controllers and reports that after propagationDelay.
func prepareAdmin(command *cobra.Command, source passwordFlags, propagationDelay time.Duration) (func(context.Context, *transport.Endpoint, []string) error, error) {
	password, err := source.readPassword(command)
	if err != nil {
		return nil, err
	}
	user, err := auth.NewAdministrator(adminUserName, password)
	if err != nil {
		return nil, err
	}
	return func(ctx context.Context, endpoint *transport.Endpoint, addresses []string) error {
		request := &protocol.AdminRequest{Operation: &protocol.AdminRequest_PutUser{PutUser: user}}
		response, err := client.ExecuteAdminOnce(ctx, endpoint, addresses, request)
		if err == nil && response.Error != protocol.AdminError_ADMIN_ERROR_NONE {
			err = errors.New(response.ErrorReason)
		}
		if err != nil {
			return fmt.Errorf("save user %s (repeat with `syncset users reset-admin`): %w", adminUserName, err)
		}
		time.Sleep(propagationDelay)
		return reportUserSaved(command, adminUserName, password, !source.isSet())
	}, nil
}

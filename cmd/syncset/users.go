package main

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"syncset/internal/auth"
	"syncset/internal/tools/client"
)

func newUsersCommand() *cobra.Command {
	command := &cobra.Command{Use: "users", Short: "Manage the users of a secure cluster", Args: cobra.NoArgs, RunE: printHelp}
	command.AddCommand(newListUsersCommand(), newSetUserCommand(), newDeleteUserCommand(), newResetAdminCommand())
	return command
}

// reportUserSaved prints the password only if it was generated.
func reportUserSaved(command *cobra.Command, name, password string, isGenerated bool) error {
	message := fmt.Sprintf("Saved user %s.", name)
	if isGenerated {
		message += " Its password is shown only once: " + password
	}
	_, err := fmt.Fprintln(command.OutOrStdout(), message)
	return err
}

func sendUsersRequest(ctx context.Context, options client.Options, method string, names []string, request, result any) error {
	path := auth.UsersPath
	for _, name := range names {
		if err := auth.ValidateUserName(name); err != nil {
			return err
		}
		path += "/" + name
	}
	options.Timeout = time.Minute
	clusterClient, err := client.New(options)
	if err != nil {
		return err
	}
	return clusterClient.SendJSON(ctx, method, path, request, result)
}

func newListUsersCommand() *cobra.Command {
	var options client.Options
	var printsJSON bool
	command := &cobra.Command{
		Use:   "list",
		Short: "List the users and their grants",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			var users []auth.UserDescription
			if err := sendUsersRequest(command.Context(), options, http.MethodGet, nil, nil, &users); err != nil {
				return err
			}
			if printsJSON {
				return json.NewEncoder(command.OutOrStdout()).Encode(users)
			}
			table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
			fmt.Fprintln(table, "USER\tOLD PASSWORDS\tGRANTS")
			for _, user := range users {
				fmt.Fprintf(table, "%s\t%d\t%s\n", user.Name, user.OldPasswordCount, strings.Join(user.Grants, ","))
			}
			return table.Flush()
		},
	}
	options.AddFlags(command.Flags())
	command.Flags().BoolVar(&printsJSON, "json", false, "print JSON")
	return command
}

func newDeleteUserCommand() *cobra.Command {
	var options client.Options
	command := &cobra.Command{
		Use:   "delete NAME",
		Short: "Delete a user, which revokes its password on open connections too",
		Args:  requireOneArgument,
		RunE: func(command *cobra.Command, names []string) error {
			if err := sendUsersRequest(command.Context(), options, http.MethodDelete, names, nil, nil); err != nil {
				return err
			}
			_, err := fmt.Fprintf(command.OutOrStdout(), "Deleted user %s.\n", names[0])
			return err
		},
	}
	options.AddFlags(command.Flags())
	return command
}

package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"syncset/internal/auth"
	"syncset/internal/tools/client"
)

type setUserFlags struct {
	options                                                              client.Options
	grants                                                               []string
	source                                                               passwordFlags
	generatesPassword, keepsOldPassword, revokesOldPasswords, printsJSON bool
}

func newSetUserCommand() *cobra.Command {
	var flags setUserFlags
	command := &cobra.Command{
		Use:   "set NAME...",
		Short: "Create users, or replace their passwords or grants",
		Long: "Create users, or replace their passwords or grants.\n" +
			"A new user needs grants and a password. An existing user keeps whichever is not given.",
		Example: "  xargs syncset users set --grant create:scans:state- --generate-password --json <scanners.txt >passwords.jsonl",
		Args:    cobra.MinimumNArgs(1),
		RunE:    flags.setUsers,
	}
	flags.options.AddFlags(command.Flags())
	flags.source.addFlags(command, "new-password")
	command.Flags().StringSliceVar(&flags.grants, "grant", nil, "ROLE:INDEX_PATTERN with the ROLE create, read, write or admin, or create:INDEX_PATTERN:ID_PREFIX (repeatable)")
	command.Flags().BoolVar(&flags.generatesPassword, "generate-password", false, "set a random password for each user and print it")
	command.Flags().BoolVar(&flags.keepsOldPassword, "keep-old-password", false, "leave the replaced password valid until --revoke-old-passwords")
	command.Flags().BoolVar(&flags.revokesOldPasswords, "revoke-old-passwords", false, "accept only the newest password")
	command.Flags().BoolVar(&flags.printsJSON, "json", false, "print one JSON object per user")
	command.MarkFlagsMutuallyExclusive("generate-password", "new-password", "new-password-file")
	command.MarkFlagsMutuallyExclusive("keep-old-password", "revoke-old-passwords")
	return command
}

func (f *setUserFlags) setUsers(command *cobra.Command, names []string) error {
	if !f.source.isSet() && !f.generatesPassword && f.grants == nil && !f.revokesOldPasswords {
		return errors.New("nothing to set: pass --grant, --generate-password, --new-password-file or --revoke-old-passwords")
	}
	// xargs leaves the byte-order mark and the carriage returns of a file from Windows in its arguments.
	for i, name := range names {
		names[i] = strings.Trim(name, "\uFEFF\r")
	}
	names = slices.DeleteFunc(names, func(name string) bool { return name == "" })
	if len(names) == 0 {
		return errors.New("every NAME is empty")
	}
	for _, name := range names {
		if strings.HasPrefix(name, "\xff\xfe") || strings.HasPrefix(name, "\xfe\xff") {
			return errors.New("the names are in UTF-16; save their file as UTF-8")
		}
		if err := auth.ValidateUserName(name); err != nil {
			return err
		}
	}
	password, err := f.source.readPassword(command)
	if err != nil {
		return err
	}
	common := auth.UserUpdate{Grants: f.grants}
	if f.source.isSet() {
		common.Password = &password
	}
	if f.keepsOldPassword || f.revokesOldPasswords {
		common.KeepsOldPassword = &f.keepsOldPassword
	}
	for batch := range slices.Chunk(slices.Compact(slices.Sorted(slices.Values(names))), auth.MaxBatchSize) {
		if err := f.saveBatch(command, batch, common); err != nil {
			return err
		}
	}
	return nil
}

func (f *setUserFlags) saveBatch(command *cobra.Command, names []string, update auth.UserUpdate) (err error) {
	updates, generatedPasswords := map[string]auth.UserUpdate{}, map[string]string{}
	for _, name := range names {
		if f.generatesPassword {
			generatedPasswords[name] = auth.GeneratePassword()
			update.Password = new(generatedPasswords[name])
		}
		updates[name] = update
	}
	if err = sendUsersRequest(command.Context(), f.options, http.MethodPut, nil, updates, nil); err != nil && len(names) > 1 {
		err = fmt.Errorf("save the users %s to %s: %w", names[0], names[len(names)-1], err)
	}
	for i := 0; i < len(names) && err == nil; i++ {
		if name := names[i]; f.printsJSON {
			err = json.NewEncoder(command.OutOrStdout()).Encode(struct {
				Name     string `json:"name"`
				Password string `json:"password,omitempty"`
			}{name, generatedPasswords[name]})
		} else {
			err = reportUserSaved(command, name, generatedPasswords[name], f.generatesPassword)
		}
	}
	return err
}

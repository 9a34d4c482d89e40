package main

import (
	"crypto/rand"
	"fmt"

	"github.com/spf13/cobra"

	"syncset/internal/config"
)

// passwordFlags are the sources of a password that a command sets.
type passwordFlags struct{ name, value, path string }

func (f *passwordFlags) addFlags(command *cobra.Command, name string) {
	f.name = name
	command.Flags().StringVar(&f.path, name+"-file", "", "file with the password to set, or - for standard input")
	command.Flags().StringVar(&f.value, name, "", "the password to set; other local users can see a flag, so prefer its environment variable")
	command.MarkFlagsMutuallyExclusive(name, name+"-file")
}

func (f *passwordFlags) isSet() bool { return f.value != "" || f.path != "" }

// readPassword returns the given password, or a random one if none is given.
func (f *passwordFlags) readPassword(command *cobra.Command) (password string, err error) {
	source := f.name + "-file " + f.path
	switch {
	case !f.isSet():
		return rand.Text(), nil
	case f.path == "":
		source, password, err = f.name, f.value, config.ValidateSecret(f.value)
	case f.path == "-":
		password, err = config.ReadSecret(command.InOrStdin())
	default:
		password, err = config.ReadSecretFile(f.path)
	}
	if err != nil {
		return "", fmt.Errorf("--%s: %w", source, err)
	}
	return password, nil
}

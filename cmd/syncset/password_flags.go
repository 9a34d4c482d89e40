package main

import (
	"crypto/rand"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"
)

// passwordFlags are the sources of a password that a command sets.
type passwordFlags struct{ value, path string }

func (f *passwordFlags) addFlags(command *cobra.Command, name string) {
	command.Flags().StringVar(&f.path, name+"-file", "", "file with the password to set, or - for standard input")
	command.Flags().StringVar(&f.value, name, "", "the password to set; other local users can see a flag, so prefer its environment variable")
	command.MarkFlagsMutuallyExclusive(name, name+"-file")
}

func (f *passwordFlags) isSet() bool { return f.value != "" || f.path != "" }

// readPassword returns the given password, or a random one if none is given.
func (f *passwordFlags) readPassword(command *cobra.Command) (string, error) {
	const maxFileSize = 4096
	if !f.isSet() {
		return rand.Text(), nil
	}
	if f.path == "" {
		return f.value, nil
	}
	input := command.InOrStdin()
	if f.path != "-" {
		file, err := os.Open(f.path)
		if err != nil {
			return "", err
		}
		defer file.Close()
		input = file
	}
	content, err := io.ReadAll(io.LimitReader(input, maxFileSize))
	return strings.TrimRight(strings.TrimPrefix(string(content), "\uFEFF"), "\r\n"), err
}

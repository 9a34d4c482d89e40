package main

import (
	"os"
)

// runInDataDirectory calls run. If *directory is empty, it first sets it to a new temporary
// directory, which it deletes unless run fails.
func runInDataDirectory(directory *string, prefix string, run func() error) (err error) {
	if *directory != "" {
		return run()
	}
	if *directory, err = os.MkdirTemp("", prefix); err != nil {
		return err
	}
	if err := run(); err != nil {
		return err
	}
	return os.RemoveAll(*directory)
}

package repository

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"strings"
)

// Verify checks that the repository is writable and keeps the first of two writes, and then calls checkNodes
// with an argument for CheckProbe. It only lists a read-only repository.
func (r *Repository) Verify(ctx context.Context, checkNodes func(probeName string) error) error {
	if r.Settings.IsReadOnly {
		if err := r.checkBasePath(ctx); err != nil {
			return err
		}
		return checkNodes("")
	}
	name := "probe-" + strings.ToLower(rand.Text())
	if err := r.CreateLocation(ctx); err != nil {
		return err
	}
	for _, isFirstWrite := range []bool{true, false} {
		if err := r.writeJSON(ctx, name, isFirstWrite); err != nil {
			return err
		}
	}
	return cmp.Or(checkNodes(name), r.deleteObjects(ctx, ".", []string{name}))
}

// checkBasePath returns an error if an S3 location is empty, because a bucket lists a misspelled base_path without one.
func (r *Repository) checkBasePath(ctx context.Context) error {
	if r.Settings.Bucket == "" {
		return nil
	}
	if isInitialized, err := r.IsInitialized(ctx); err != nil || isInitialized {
		return err
	}
	return fmt.Errorf("bucket [%s] has no repository at base_path [%s]; correct the settings, or register with verify=false", r.Settings.Bucket, r.Settings.Location)
}

// CheckProbe returns nil if this node sees the object that Verify has written on another.
func (r *Repository) CheckProbe(ctx context.Context, name string) error {
	if name == "" {
		_, err := r.listObjects(ctx, recordDirectory, "")
		return err
	}
	var isFirstWrite bool
	switch err := r.readJSON(ctx, name, &isFirstWrite); {
	case errors.Is(err, fs.ErrNotExist):
		return errNotShared
	case err == nil && !isFirstWrite:
		return errors.New("the server ignores If-None-Match on PUT, which snapshots need")
	default:
		return err
	}
}

var errNotShared = fmt.Errorf("%w: this node does not see what another has written; the location must be shared by all nodes", ErrUnavailable)

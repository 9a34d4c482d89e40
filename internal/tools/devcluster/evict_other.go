//go:build !linux

package devcluster

import "errors"

func evictFile(string) error { return errors.ErrUnsupported }

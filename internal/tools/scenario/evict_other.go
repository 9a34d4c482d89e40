//go:build !linux

package scenario

import "errors"

func evictFile(string) error { return errors.ErrUnsupported }

//go:build !linux

package diskfault

// CheckSupport returns ErrUnsupported.
func CheckSupport() error { return ErrUnsupported }

// LimitDescriptors returns ErrUnsupported.
func LimitDescriptors(int, int) (undo func() error, err error) { return nil, ErrUnsupported }

func (i *Injector) listenForProcesses() error { return ErrUnsupported }

// ExecuteFiltered returns ErrUnsupported.
func ExecuteFiltered(string, []string) error { return ErrUnsupported }

//go:build !linux

package rest

func readDescriptorStatus(uintptr) socketStatus { return socketStatus{} }

// acceptDescriptor leaves the connections in the kernel's backlog.
func acceptDescriptor(uintptr) (descriptor int, isAccepted bool) { return 0, false }

func closeDescriptor(int) {}

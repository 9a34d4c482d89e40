//go:build !linux

package rest

import "syscall"

func readSocketStatus(syscall.RawConn) socketStatus { return socketStatus{} }

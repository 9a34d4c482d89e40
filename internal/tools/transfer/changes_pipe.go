package transfer

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

// A pipe has no acknowledgements: a reader that fails loses the lines that it has not stored. So a run that never ends
// refuses a pipe, and any other run saves its cursors only once, after the reader has read all lines.

const pipePollIntervalMs = 10

var errFollowNeedsFile = errors.New("standard output is a pipe or a socket, expected a file with --follow: --cursor-file would pass changes that a failed reader has not stored; " +
	"append to a file with >> and read that, or call GET /_syncset/changes/INDEX and save its cursor with your own output")

// getPipe returns nil unless output is a pipe or a socket.
func getPipe(output io.Writer) *os.File {
	if file, isFile := output.(*os.File); isFile {
		if info, err := file.Stat(); err == nil && info.Mode()&(fs.ModeNamedPipe|fs.ModeSocket) != 0 {
			return file
		}
	}
	return nil
}

// waitUntilPipeIsRead fails if the reader has closed pipe, or ctx ends first. A socket counts as read.
func waitUntilPipeIsRead(ctx context.Context, pipe *os.File) error {
	descriptor := int(pipe.Fd())
	info, err := pipe.Stat()
	if err != nil || info.Mode()&fs.ModeSocket != 0 {
		return err
	}
	for pollTimeoutMs := 0; ctx.Err() == nil; pollTimeoutMs = pipePollIntervalMs {
		// Without requested events, only a closed read end is reported.
		if eventCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(descriptor)}}, pollTimeoutMs); eventCount > 0 {
			return errors.New("the reader has closed standard output")
		}
		if unreadSize, err := unix.IoctlGetUint32(descriptor, unix.TIOCINQ); err != nil || unreadSize == 0 {
			return err
		}
	}
	return context.Cause(ctx)
}

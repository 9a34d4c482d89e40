package rest

import (
	"bytes"
	"slices"
	"strings"
	"sync/atomic"

	"syncset/internal/core/flowcontrol"
	"syncset/internal/httpapi/jsonvalue"
)

// fasthttp allocates its limit for the request line and headers for every active connection. So a target that may be longer
// is shortened before fasthttp reads it, and the server appends the remainder again.

const (
	// maxForwardedLineSize is the part of such a request line that fasthttp gets, besides the HTTP version.
	maxForwardedLineSize = MaxHeaderSize / 2
	maxLongTargetSize    = 4 * MaxQueryBodySize
	// longTargetDivisor is the ratio of the memory budget to that of all long targets, which precede authentication.
	longTargetDivisor = 16
)

type linePhase uint8

const (
	// phaseScanning counts the bytes of a request line.
	phaseScanning linePhase = iota
	// phaseCollecting precedes the reading of a long target's remainder.
	phaseCollecting
	phaseForwarding
)

// longTargetReader is the state of one connection. It handles only a request whose first byte starts a Read, so not a pipelined one.
type longTargetReader struct {
	// path is Options.LongTargetPath.
	path   string
	budget *flowcontrol.Budget

	phase     linePhase
	lineSize  int
	lineStart [64]byte
	// remainder ends the current request's target. unread has the input that fasthttp gets next.
	remainder, unread []byte
	// isBudgetExhausted means that other requests held the budget that the current target needed.
	isBudgetExhausted bool
	// chargedSize is atomic because a shutdown closes the connection from another goroutine.
	chargedSize atomic.Int64
}

// endRequest lets the next Read start a request.
func (r *longTargetReader) endRequest() {
	r.phase, r.lineSize, r.remainder, r.isBudgetExhausted = phaseScanning, 0, nil, false
	r.releaseBudget()
}

// beginRequest is called once fasthttp has the first byte of a request.
func (r *longTargetReader) beginRequest() {
	if r.lineSize == 0 {
		r.phase = phaseForwarding
	}
}

func (r *longTargetReader) releaseBudget() {
	if size := r.chargedSize.Swap(0); size != 0 {
		r.budget.Charge(-size)
	}
}

// readInput fills buffer from readSocket, without the remainder of a long target.
func (r *longTargetReader) readInput(buffer []byte, readSocket func([]byte) (int, error)) (count int, err error) {
	if r.phase == phaseCollecting {
		if err := r.collectRemainder(buffer, readSocket); err != nil {
			return 0, err
		}
	}
	if len(r.unread) == 0 {
		count, err = readSocket(buffer)
	} else if count = copy(buffer, r.unread); count < len(r.unread) {
		r.unread = r.unread[count:]
	} else {
		r.unread = nil
	}
	if r.phase == phaseScanning {
		count = r.scanLine(buffer[:count])
	}
	return count, err
}

// scanLine returns how many bytes of input fasthttp gets now.
func (r *longTargetReader) scanLine(input []byte) int {
	line := input[:min(len(input), maxForwardedLineSize-r.lineSize)]
	if bytes.IndexByte(line, '\n') >= 0 {
		r.phase = phaseForwarding
		return len(input)
	}
	copy(r.lineStart[min(r.lineSize, len(r.lineStart)):], line)
	if r.lineSize += len(line); r.lineSize < maxForwardedLineSize {
		return len(input)
	}
	_, target, _ := bytes.Cut(r.lineStart[:], []byte(" "))
	if r.path == "" || !bytes.HasPrefix(target, []byte(r.path+"/")) && !bytes.HasPrefix(target, []byte(r.path+"?")) {
		r.phase = phaseForwarding
		return len(input)
	}
	r.phase, r.unread = phaseCollecting, slices.Concat(input[len(line):], r.unread)
	return len(line)
}

// collectRemainder reads the rest of the request line, with buffer as scratch space. Beyond a limit it removes nothing,
// so that fasthttp applies its own.
func (r *longTargetReader) collectRemainder(buffer []byte, readSocket func([]byte) (int, error)) error {
	r.phase = phaseForwarding
	for searchedSize := 0; bytes.IndexByte(r.unread[searchedSize:], '\n') < 0; {
		if int64(len(r.unread)) > min(maxLongTargetSize, r.budget.TotalSize) {
			return nil
		}
		if r.isBudgetExhausted = !r.budget.Reserve(int64(len(r.unread)-searchedSize), r.budget.TotalSize); r.isBudgetExhausted {
			return nil
		}
		r.chargedSize.Add(int64(len(r.unread) - searchedSize))
		count, err := readSocket(buffer)
		if err != nil {
			return err
		}
		searchedSize, r.unread = len(r.unread), append(r.unread, buffer[:count]...)
	}
	line, _, _ := bytes.Cut(r.unread, []byte("\n"))
	if end := bytes.LastIndexByte(line, ' '); end > 0 {
		r.remainder, r.unread = line[:end], bytes.Clone(r.unread[end:])
	}
	return nil
}

// getTarget returns the whole request target.
func (c *Call) getTarget() string {
	target := c.HTTP.Request.Header.RequestURI()
	if conn, isConnection := c.HTTP.Conn().(*connection); isConnection && conn.longTarget.remainder != nil {
		return string(target) + string(conn.longTarget.remainder)
	}
	return string(target)
}

// checkListLengths limits the lists in the URL like those in a body, because a split list takes 16 bytes per element.
func (c *Call) checkListLengths() error {
	isTooLong := func(list string) bool { return strings.Count(list, ",") >= jsonvalue.MaxScalarCount }
	if slices.ContainsFunc(c.variableValues, isTooLong) || slices.ContainsFunc(c.parameters, func(field Field) bool { return isTooLong(field.Value) }) {
		return NewArgumentError("a list in the URL has more than %d elements", jsonvalue.MaxScalarCount)
	}
	return nil
}

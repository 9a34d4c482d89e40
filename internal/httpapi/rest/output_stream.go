package rest

import (
	"io"
	"time"

	"syncset/internal/httpapi/jsonvalue"
)

// CanStreamOutput reports whether the response may be sent in parts. Filtering and indentation need all of it.
func (c *Call) CanStreamOutput() bool {
	return c.HTTP.Request.Header.IsHTTP11() && c.GetParameter("filter_path") == "" && !c.GetBool("pretty", false)
}

// StreamOutput makes Output the first part of the response, if the handler succeeds. appendPart appends each further part
// to the emptied Output, with a new timeout, and must have no effects. Its error ends the connection, so that the client
// cannot take the response as complete.
func (c *Call) StreamOutput(appendPart func() (isLast bool, err error)) {
	c.appendPart = appendPart
}

// outputStream is the body of a response in parts. Only the current part is charged to the memory budget.
type outputStream struct {
	server *Server
	call   *Call
	offset int
	isLast bool
}

// Read implements io.Reader.
func (s *outputStream) Read(buffer []byte) (int, error) {
	for s.offset == len(s.call.Output) {
		if s.isLast {
			return 0, io.EOF
		} else if err := s.loadNextPart(); err != nil {
			s.call.Logger.Warn("a response ends incomplete", "route", s.call.Route.Name, "error", err)
			return 0, err
		}
	}
	count := copy(buffer, s.call.Output[s.offset:])
	s.offset += count
	return count, nil
}

func (s *outputStream) loadNextPart() error {
	call := s.call
	s.offset, call.Output, call.startTime, call.filterDeadline = 0, getReusableBuffer(call.Output), time.Now(), jsonvalue.Deadline{}
	call.resetReservation(0)
	// A slow reader would otherwise get documents that were written long after its user was revoked.
	if err := s.server.admitCall(call, nil); err != nil {
		return err
	}
	err := call.RetryWithMemory(func() (err error) {
		s.isLast, err = call.appendPart()
		return err
	})
	if err != nil {
		return err
	}
	if err := call.filterResponse(nil); err != nil {
		return err
	}
	call.chargeResponse()
	return call.HTTP.Conn().SetWriteDeadline(time.Now().Add(s.server.http.WriteTimeout))
}

package client

import (
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"syscall"

	"github.com/tidwall/gjson"
)

// StatusError is a response with a status outside 2xx.
type StatusError struct {
	StatusCode int
	// Type and Reason come from the body's error object. Without one, Reason is the body's prefix.
	Type   string
	Reason string
	// RootCause has the type and reason of the first root_cause, if that reason is another one.
	RootCause string
	// Index and SeqNo are the index and the stored record's _seq_no that the error names, or empty.
	Index, SeqNo string
}

func (e *StatusError) Error() string {
	text := fmt.Sprintf("status %d %s: %q", e.StatusCode, e.Type, e.Reason)
	if e.RootCause != "" {
		text += ", caused by " + e.RootCause
	}
	if e.StatusCode == http.StatusUnauthorized {
		text += "; check --user and --password"
	}
	return text
}

// CheckStatus returns a *StatusError unless the status is 2xx.
func (r *Response) CheckStatus() error {
	if r.StatusCode/100 == 2 {
		return nil
	}
	const maxReasonSize = 500
	details := gjson.GetBytes(r.Body, "error")
	statusError := &StatusError{StatusCode: r.StatusCode, Type: details.Get("type").Str, Reason: details.Get("reason").Str, Index: details.Get("index").Str, SeqNo: details.Get("seq_no").Str}
	if cause := details.Get("root_cause.0"); cause.Exists() && cause.Get("reason").Str != statusError.Reason {
		statusError.RootCause = fmt.Sprintf("%.100s: %.*q", cause.Get("type").Str, maxReasonSize, cause.Get("reason").Str)
	}
	if statusError.Reason == "" {
		statusError.Reason = string(r.Body[:min(len(r.Body), maxReasonSize)])
	}
	return statusError
}

// IsDialError reports whether err is a failure to connect, after which nothing was applied.
func IsDialError(err error) bool {
	var operationError *net.OpError
	return errors.As(err, &operationError) && operationError.Op == "dial"
}

// GetStatusCode returns the status of a *StatusError, or zero for any other error.
func GetStatusCode(err error) int {
	if statusError, hasStatus := errors.AsType[*StatusError](err); hasStatus {
		return statusError.StatusCode
	}
	return 0
}

// IsAccessError reports whether err is caused by the client's credentials or trusted certificates,
// so that neither a retry nor another node helps.
func IsAccessError(err error) bool {
	status := GetStatusCode(err)
	return status == http.StatusUnauthorized || status == http.StatusForbidden || errors.As(err, new(x509.UnknownAuthorityError))
}

// addTLSHint names the flag to change if err suggests that the TLS settings do not match the node's.
func addTLSHint(err error, endpoint Endpoint) error {
	switch {
	case errors.As(err, new(x509.UnknownAuthorityError)):
		return fmt.Errorf("%w; pass the cluster's ca.crt as --ca-file", err)
	case endpoint.URL.Scheme == "http" && (errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET)):
		return fmt.Errorf("%w (a node in secure mode needs an https:// URL)", err)
	}
	return err
}

// Package transfer imports and exports the documents of one index as JSON Lines.
package transfer

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"sync"
	"time"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/pflag"

	"syncset/internal/timeutil"
	"syncset/internal/tools/client"
)

const (
	// attemptTimeout exceeds the time for which a node itself retries a request.
	attemptTimeout = time.Minute
	minRetryDelay  = 50 * time.Millisecond
	maxRetryDelay  = 2 * time.Second
)

// Options has the settings that import and export share.
type Options struct {
	Client client.Options
	Index  string
	// RetryTimeout is the time after which a request that keeps failing ends the transfer.
	RetryTimeout time.Duration
	// IsOpenSearch makes Export read from an OpenSearch cluster.
	IsOpenSearch bool
	// Slice and Query, a JSON object or "", select documents of OpenSearch.
	Slice Slice
	Query string
	// Progress, unless nil, is the terminal that shows a progress bar.
	Progress io.Writer
}

// AddFlags registers the flags of the options.
func (o *Options) AddFlags(flags *pflag.FlagSet) {
	o.Client.AddFlags(flags)
	flags.StringVar(&o.Index, "index", "", "name of the index (required)")
	flags.DurationVar(&o.RetryTimeout, "retry-timeout", 2*time.Minute, "how long to retry while the cluster is unavailable or overloaded")
}

// AddSelectionFlags registers the flags of Slice and Query.
func (o *Options) AddSelectionFlags(flags *pflag.FlagSet) {
	flags.Var(&o.Slice, "slice", "read one of several disjoint parts of OpenSearch's documents, such as 3/64; the numbers may start at 0 or at 1")
	flags.StringVar(&o.Query, "query", "", "read only the documents of OpenSearch that match this `JSON` query")
}

// session sends the requests of one transfer.
type session struct {
	client       *client.Client
	escapedIndex string
	retryTimeout time.Duration
}

// openSession logs its first failure at once, because a wrong URL looks like a node that is restarting.
func openSession(ctx context.Context, options Options) (*session, error) {
	if options.Index == "" {
		return nil, errors.New("--index is empty")
	}
	options.Client.Timeout = cmp.Or(options.Client.Timeout, attemptTimeout)
	clusterClient, err := client.New(options.Client)
	if err != nil {
		return nil, err
	}
	opened := &session{client: clusterClient, escapedIndex: url.PathEscape(options.Index), retryTimeout: options.RetryTimeout}
	var warning sync.Once
	err = opened.retryOperation(ctx, func() error {
		err := clusterClient.SendJSON(ctx, http.MethodGet, "/", nil, nil)
		if err != nil && isTransient(err) {
			warning.Do(func() { slog.Warn("retrying until --retry-timeout", "error", err) })
		}
		return err
	})
	if err != nil {
		clusterClient.Close()
		return nil, err
	}
	return opened, nil
}

// sendRequest returns a *client.StatusError for a status outside 2xx.
func (s *session) sendRequest(ctx context.Context, method, path string, body []byte) (*client.Response, error) {
	response, err := s.client.Send(ctx, method, path, body)
	if err != nil {
		return nil, err
	}
	return response, response.CheckStatus()
}

// retryOperation repeats an idempotent operation, with backoff, while its error is transient.
func (s *session) retryOperation(ctx context.Context, operation func() error) error {
	var deadline time.Time
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		endpointIndex := s.client.GetEndpointIndex()
		err := operation()
		if err == nil || !isTransient(err) {
			return err
		}
		s.client.LeaveEndpoint(endpointIndex) // An isolated node reports its failures as items of a response with status 200.
		// The first attempt may have been a long poll.
		if deadline.IsZero() {
			deadline = time.Now().Add(s.retryTimeout)
		}
		if ctx.Err() == nil && !time.Now().Before(deadline) {
			return fmt.Errorf("still failing after --retry-timeout %s: %w", s.retryTimeout, err)
		}
		if !timeutil.SleepFor(ctx, delay) {
			return context.Cause(ctx)
		}
	}
}

// isBodyTimeout reports whether a response had begun, but was too large for the link within the timeout.
func isBodyTimeout(err error) bool {
	return errors.Is(err, client.ErrResponseBody) && errors.Is(err, context.DeadlineExceeded)
}

func isTransient(err error) bool {
	if errors.As(err, new(*tls.CertificateVerificationError)) || errors.Is(err, http.ErrSchemeMismatch) {
		return false
	}
	status := client.GetStatusCode(err)
	return status == 0 || status == http.StatusTooManyRequests || status == http.StatusRequestTimeout || status >= http.StatusInternalServerError
}

// newProgressBar shows a spinner if total is not positive, and nothing if terminal is nil. The spinner
// has no timer, whose goroutine races with Add in the library.
func newProgressBar(terminal io.Writer, total int64, unit progressbar.Option) *progressbar.ProgressBar {
	if terminal == nil {
		terminal = io.Discard
	}
	if total <= 0 {
		total = -1
	}
	return progressbar.NewOptions64(total, unit, progressbar.OptionSetWriter(terminal), progressbar.OptionShowCount(),
		progressbar.OptionThrottle(100*time.Millisecond), progressbar.OptionSetSpinnerChangeInterval(0), progressbar.OptionClearOnFinish())
}

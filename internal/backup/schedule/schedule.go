// Package schedule decides when a snapshot policy takes a snapshot, and which of its snapshots it deletes. It has no
// I/O and reads no clock.
package schedule

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"
	_ "time/tzdata" // A node's machine may lack the time zone database.

	cron "github.com/netresearch/go-cron"

	"syncset/internal/core/protocol"
)

const (
	// PolicyKey is the member of a snapshot's metadata that names the policy which took it, as in OpenSearch.
	PolicyKey = "sm_policy"
	// A failed run is repeated after firstRetryDelay. Each further failure multiplies the delay by four.
	firstRetryDelay  = time.Minute
	maxRetryExponent = 6
)

// Definition is a parsed policy. Its JSON encoding is stored in the cluster state.
type Definition struct {
	// ID tells the policy from a deleted one with its name. It is "" if the policy was created before cluster version 4.
	ID string `json:",omitempty"`
	// Body is the request's body.
	Body                     json.RawMessage
	CronExpression, TimeZone string
	// TimeLimit is how long after its scheduled start a snapshot becomes overdue.
	TimeLimit time.Duration
	// A zero MaxAge or MaxCount sets no bound.
	MaxAge             time.Duration
	MinCount, MaxCount int

	IndexTerms                          []string
	IgnoresMissing, IncludesGlobalState bool
	// UserMetadata is the JSON object of each snapshot, including PolicyKey.
	UserMetadata string
}

// DecodeDefinition returns the definition that policy stores.
func DecodeDefinition(policy *protocol.SnapshotPolicy) (*Definition, error) {
	definition := &Definition{}
	return definition, json.Unmarshal(policy.Definition, definition)
}

// ComputeNextTime returns the first scheduled time after now.
func (d *Definition) ComputeNextTime(now time.Time) (time.Time, error) {
	location, err := time.LoadLocation(d.TimeZone)
	if err != nil || d.TimeZone == "Local" {
		return time.Time{}, fmt.Errorf("[timezone] is [%s], expected a name such as UTC or Europe/Paris", d.TimeZone)
	} else if strings.Contains(d.CronExpression, "=") {
		return time.Time{}, errors.New("[expression] must not name a time zone; use [timezone]")
	}
	parsed, err := cron.MustNewParser(cron.SecondOptional | cron.Minute | cron.Hour | cron.Dom | cron.Month | cron.Dow | cron.DowOrDom).Parse(d.CronExpression)
	if err != nil {
		return time.Time{}, fmt.Errorf("[expression] is [%s]: %w", d.CronExpression, err)
	}
	nextTime := findNextRun(parsed, now.In(location))
	if nextTime.IsZero() {
		return nextTime, fmt.Errorf("[expression] is [%s], which matches no date", d.CronExpression)
	}
	return nextTime, nil
}

// ComputeStartTime returns when the next run of policy starts. After missed runs that is in the past. A stored time
// that a clock far in the future has computed delays no run.
func (d *Definition) ComputeStartTime(policy *protocol.SnapshotPolicy, now time.Time) (time.Time, error) {
	nextTime, err := d.ComputeNextTime(now)
	milliseconds := min(policy.NextTimeMs, nextTime.UnixMilli())
	if policy.FailureCount > 0 {
		retryDelay := firstRetryDelay << (2 * min(policy.FailureCount-1, maxRetryExponent))
		milliseconds = min(milliseconds, policy.LastRun.GetEndTimeMs()+retryDelay.Milliseconds())
	}
	return time.UnixMilli(milliseconds), err
}

package monitoring

import (
	"context"
	"fmt"
	"time"
)

// progressInterval is below the time after which a node ends a query.
const progressInterval = 30 * time.Minute

// queryWhileProgressing repeats query, which waits for work that outlasts it, for as long as each interval
// changes the result of getProgress. That work may be on other copies, behind which the query's copy is queued.
func queryWhileProgressing[Answer any](ctx context.Context, interval time.Duration, getProgress func(context.Context) (uint64, error), query func(context.Context) (Answer, error)) (Answer, error) {
	// The first interval has no reference value, so that a short query needs no other.
	for previous, isFirst := uint64(0), true; ; isFirst = false {
		intervalContext, cancel := context.WithTimeout(ctx, interval)
		answer, err := retryQuery(intervalContext, func() (Answer, error) { return query(intervalContext) })
		hasTimedOut := intervalContext.Err() != nil && ctx.Err() == nil
		cancel()
		if err == nil || !hasTimedOut {
			return answer, err
		}
		intervalContext, cancel = context.WithTimeout(ctx, interval)
		current, err := retryQuery(intervalContext, func() (uint64, error) { return getProgress(intervalContext) })
		cancel()
		if err != nil {
			return answer, err
		} else if current == previous && !isFirst {
			return answer, fmt.Errorf("it has made no progress for %v", interval)
		}
		previous = current
	}
}

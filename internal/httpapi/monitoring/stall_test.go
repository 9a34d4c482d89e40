package monitoring

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"syncset/internal/timeutil"
)

func TestQueryHasNoTimeoutWhileItsNodeMakesProgress(t *testing.T) {
	const workDuration = 10 * time.Hour
	for stallTime, expectedDuration := range map[time.Duration]time.Duration{workDuration: workDuration, 3 * time.Hour: 3*time.Hour + progressInterval, 0: time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			getProgress := func(context.Context) (uint64, error) { return uint64(min(time.Since(startTime), stallTime)), nil }
			isFinished, err := queryWhileProgressing(t.Context(), progressInterval, getProgress, func(ctx context.Context) (bool, error) {
				if remaining := workDuration - time.Since(startTime); remaining > 0 && !timeutil.SleepFor(ctx, remaining) {
					return false, ctx.Err()
				}
				return true, nil
			})
			if isFinished != (stallTime == workDuration) || isFinished != (err == nil) || time.Since(startTime) != expectedDuration {
				t.Errorf("stallTime=%v: isFinished=%t and err=%v after %v, expected %v", stallTime, isFinished, err, time.Since(startTime), expectedDuration)
			}
		})
	}
}

package documents

import (
	"net/http"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"syncset/internal/httpapi/rest"
)

func TestSearchesStartInTurnOrAreRefused(t *testing.T) {
	for searchDuration, expectedCount := range map[time.Duration]int{
		300 * time.Millisecond: 7 * maxRunningSearchCount,
		time.Minute:            2 * maxRunningSearchCount, // Their leases end.
	} {
		synctest.Test(t, func(t *testing.T) {
			admission, startTime := newSearchAdmission(), time.Now()
			var searches sync.WaitGroup
			isAdmitted := make([]bool, 100)
			for i := range isAdmitted {
				searches.Go(func() {
					release, err := admission.admitSearch(startTime.Add(3800 * time.Millisecond))
					if isAdmitted[i] = err == nil; err == nil {
						time.Sleep(searchDuration)
						release()
						release()
					} else if wait := time.Since(startTime); rest.ToError(err).Status != http.StatusTooManyRequests || wait != 1900*time.Millisecond {
						t.Errorf("err=%v after %v, expected a 429 after half of the timeout", err, wait)
					}
				})
				synctest.Wait()
			}
			if searches.Wait(); slices.Index(isAdmitted, false) != expectedCount || slices.Contains(isAdmitted[expectedCount:], true) {
				t.Errorf("searchDuration=%v: isAdmitted=%v, expected only the first %d", searchDuration, isAdmitted, expectedCount)
			}
		})
	}
}

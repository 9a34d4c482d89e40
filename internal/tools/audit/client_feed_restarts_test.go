package audit

import (
	"context"
	"fmt"
	"net/http"
	"strconv"
	"testing"
)

const mockChangeCount = 6

// mockFeed returns one change per page. Its cursor is the next seq_no.
type mockFeed struct {
	// killConsumer is called during each request for killSeqNo or a later change.
	killConsumer context.CancelFunc
	killSeqNo    int
	// resumeOffset is added to a cursor whose page was returned before the last restart.
	resumeOffset              int
	nextSeqNo, seqNoAtRestart int
}

func (f *mockFeed) RoundTrip(request *http.Request) (*http.Response, error) {
	seqNo, _ := strconv.Atoi(request.URL.Query().Get("cursor")) // an empty cursor is 0
	if seqNo < f.seqNoAtRestart && seqNo > 0 {
		seqNo += f.resumeOffset
	}
	if seqNo >= f.killSeqNo {
		f.killConsumer()
	}
	change := ""
	if seqNo < mockChangeCount {
		change = fmt.Sprintf(`{"_id":"%d","_seq_no":%[1]d,"_version":1,"_source":%s}`, seqNo, buildSource(int64(seqNo+1)))
		seqNo++
	}
	f.nextSeqNo = seqNo
	return fixedResponse{200, fmt.Sprintf(`{"changes":[%s],"cursor":"%d","caught_up":%t}`, change, seqNo, seqNo == mockChangeCount)}.RoundTrip(request)
}

func TestConsumerResumesFromItsLastCompletePage(t *testing.T) {
	for name, test := range map[string]struct {
		killSeqNos    []int
		resumeOffset  int
		expectedCheck string
	}{
		"correct feed":               {[]int{2, 2, 4}, 0, ""},
		"kill in the first page":     {[]int{0}, 0, ""},
		"feed skips the lost page":   {[]int{2}, 1, checkFeedComplete},
		"feed repeats a stored page": {[]int{2}, -1, checkFeedOrder},
	} {
		t.Run(name, func(t *testing.T) {
			feed := &mockFeed{resumeOffset: test.resumeOffset}
			r := NewRecorder(newMockClient(feed), Options{ShardCount: 1})
			for seqNo := range int64(mockChangeCount) {
				r.addOperations(&operation{Kind: kindCreate, documentKey: documentKey{Index: "i", ID: fmt.Sprint(seqNo)}, Written: seqNo + 1,
					Call: -2, Return: -1, Status: 201, revision: newRevision(1, seqNo, seqNo+1)})
			}
			consumer := &restartingConsumer{feedConsumer: &feedConsumer{Recorder: r, index: "i"}}
			for _, killSeqNo := range test.killSeqNos {
				ctx, cancel := context.WithCancel(t.Context())
				feed.killSeqNo, feed.killConsumer = killSeqNo, cancel
				consumer.runUntilKilled(ctx)
				cancel()
				if pageCount := len(r.operations) - mockChangeCount; pageCount != killSeqNo {
					t.Fatalf("the record has %d pages after a kill at seq_no=%d, expected %[2]d", pageCount, killSeqNo)
				}
				feed.seqNoAtRestart = feed.nextSeqNo
			}
			for range mockChangeCount + 1 {
				_ = consumer.readPage(0, 1, true) // the record has the result
				feed.seqNoAtRestart = 0
			}
			result := checkRecord(r.operations)
			for _, check := range []string{checkFeedComplete, checkFeedOrder} {
				if violations := result.violations[check]; result.caseCounts[check] < mockChangeCount-1 || (len(violations) > 0) != (check == test.expectedCheck) {
					t.Errorf("%q has %d cases and the violations %v, expected one only of %q", check, result.caseCounts[check], violations, test.expectedCheck)
				}
			}
		})
	}
}

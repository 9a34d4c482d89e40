package main

import (
	"context"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"syncset/internal/service"
	"syncset/internal/tools/client"
)

func TestVerifyWaitsForAsLongAsItIsReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const reportedDuration = 5 * time.Hour
		var output strings.Builder
		startTime := time.Now()
		err := printProgress(t.Context(), &output, func(context.Context, bool) (client.ProcessReports, error) {
			elapsed := time.Since(startTime)
			if elapsed > reportedDuration {
				return client.ProcessReports{}, context.DeadlineExceeded
			}
			progress := service.Progress{Operation: service.OperationVerification, ShardCount: 9, FinishedCount: int(elapsed.Hours()), ElapsedSeconds: int64(elapsed.Seconds())}
			return client.ProcessReports{Nodes: map[string]service.NodeReport{"a": {Progress: []service.Progress{progress}}}}, nil
		})
		if elapsed := time.Since(startTime); err == nil || elapsed != reportedDuration+maxUnreportedDuration {
			t.Errorf("err=%v after %v, expected an error after %v", err, elapsed, reportedDuration+maxUnreportedDuration)
		}
		if expected := "A verification has finished 5 of 9 shards in 5h0m0s.\n"; !strings.HasSuffix(output.String(), expected) {
			t.Errorf("the output does not end with %q", expected)
		}
	})
}

// Behind a load balancer, the gateway that answers the reports need not be the one that serves the verification.
func TestVerifyWaitsForAsLongAsNodesRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readDuration = 5 * time.Hour
		startTime := time.Now()
		err := printProgress(t.Context(), io.Discard, func(context.Context, bool) (client.ProcessReports, error) {
			elapsed := time.Since(startTime)
			nodes := map[string]service.NodeReport{"a": {RequestedScanBytes: uint64(min(elapsed, readDuration))}}
			if elapsed%time.Minute == 0 { // A node that answers only some queries makes no progress by that.
				nodes["b"] = service.NodeReport{RequestedScanBytes: 7}
			}
			return client.ProcessReports{Nodes: nodes}, nil
		})
		if elapsed := time.Since(startTime); err == nil || elapsed != readDuration+maxUnreportedDuration {
			t.Errorf("err=%v after %v, expected an error after %v", err, elapsed, readDuration+maxUnreportedDuration)
		}
	})
}

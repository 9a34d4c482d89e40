package node

import (
	"net"
	"runtime"
	"testing"
)

func TestRetransmissionMeterReportsRecentLoss(t *testing.T) {
	var meter retransmissionMeter
	for _, step := range []struct {
		name        string
		total       segmentCounts
		expectedPpm uint32
	}{
		{"counts from before the start", segmentCounts{1_000_000, 500_000}, 0},
		{"three losses of an idle machine", segmentCounts{1_000_010, 500_003}, 600},
		{"5% loss", segmentCounts{1_010_010, 500_503}, 50_124},
		{"no further loss", segmentCounts{1_030_010, 500_503}, 10_028},
		{"unreadable counters", segmentCounts{}, 10_028},
		{"readable counters again", segmentCounts{1_050_010, 500_503}, 10_028},
	} {
		meter.addSample(step.total)
		if ppm := meter.getPpm(); ppm != step.expectedPpm {
			t.Errorf("%s: ppm=%d, expected %d", step.name, ppm, step.expectedPpm)
		}
	}
}

func TestSegmentCountsIncludeANewConnection(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("the counters need /proc")
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	before := readSegmentCounts()
	conn, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	if after := readSegmentCounts(); after.sent <= before.sent {
		t.Errorf("sent=%v after a handshake, expected more than %v", after.sent, before.sent)
	}
}

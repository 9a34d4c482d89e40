package schedule

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/service"
	"syncset/internal/testutil"
)

func parseTime(t *testing.T, text string) time.Time {
	parsed, err := time.Parse(time.RFC3339, text)
	testutil.RequireNoError(t, err)
	return parsed
}

func TestComputeNextTime(t *testing.T) {
	for _, c := range []struct{ expression, zone, now, expected string }{
		{"0 2 * * *", "UTC", "2027-01-08T02:00:00Z", "2027-01-09T02:00:00Z"},
		{"0 2 * * *", "Asia/Kolkata", "2027-01-08T12:00:00Z", "2027-01-08T20:30:00Z"},
		{"30 2 * * *", "Europe/Paris", "2027-03-27T12:00:00Z", "2027-03-28T01:30:00Z"}, // That night has no 02:30.
		{"0 0 1 * MON", "UTC", "2027-01-08T12:00:00Z", "2027-01-11T00:00:00Z"},         // Either day field may match.
		{"30 2 * * *", "Europe/Paris", "2027-03-28T01:10:00Z", "2027-03-28T01:30:00Z"},
		{"30 2 * * *", "Europe/Paris", "2027-03-28T01:30:00Z", "2027-03-29T00:30:00Z"},
		{"0 0 * * *", "America/Santiago", "2027-09-04T12:00:00Z", "2027-09-05T04:00:00Z"},
		{"0 0 28 3 *", "Asia/Beirut", "2027-01-08T12:00:00Z", "2027-03-27T22:00:00Z"},
		{"15 2 3 10 *", "Australia/Lord_Howe", "2027-01-08T12:00:00Z", "2027-10-02T15:45:00Z"},
		{"30 2 * * *", "Europe/Paris", "2027-10-30T12:00:00Z", "2027-10-31T00:30:00Z"}, // That night has 02:30 twice.
		{"30 2 * * *", "Europe/Paris", "2027-10-31T00:30:00Z", "2027-11-01T01:30:00Z"},
		{"30 2 * * *", "Europe/Paris", "2027-10-31T01:10:00Z", "2027-11-01T01:30:00Z"},
		{"30 * * * *", "Europe/Paris", "2027-10-31T00:30:00Z", "2027-10-31T01:30:00Z"},
		{"30 * * * *", "Europe/Paris", "2027-10-31T01:30:00Z", "2027-10-31T02:30:00Z"},
		{"0 0 29 2 *", "UTC", "2027-01-08T12:00:00Z", "2028-02-29T00:00:00Z"},
		{"*/5 * * * * *", "UTC", "2027-01-08T12:00:01Z", "2027-01-08T12:00:05Z"},
	} {
		nextTime, err := (&Definition{CronExpression: c.expression, TimeZone: c.zone}).ComputeNextTime(parseTime(t, c.now))
		if err != nil || !nextTime.Equal(parseTime(t, c.expected)) {
			t.Errorf("%+v: got %v and error %v", c, nextTime.UTC(), err)
		}
	}
	for _, c := range [][2]string{{"0 2 * *", "UTC"}, {"61 * * * *", "UTC"}, {"0 0 30 2 *", "UTC"}, {"TZ=UTC", "UTC"}, {"@daily", "UTC"}, {"0 2 * * *", "Paris"}, {"0 2 * * *", "Local"}} {
		if _, err := (&Definition{CronExpression: c[0], TimeZone: c[1]}).ComputeNextTime(time.Now()); err == nil {
			t.Errorf("%q was accepted", c)
		}
	}
}

func TestComputeStartTime(t *testing.T) {
	now, definition := parseTime(t, "2027-01-08T12:00:00Z"), &Definition{CronExpression: "0 0 * * *", TimeZone: "UTC"}
	for _, c := range []struct {
		storedDelay   time.Duration
		failureCount  uint32
		expectedDelay time.Duration
	}{
		{12 * time.Hour, 0, 12 * time.Hour}, {-36 * time.Hour, 0, -36 * time.Hour}, {9000 * time.Hour, 0, 12 * time.Hour},
		{12 * time.Hour, 1, time.Minute}, {12 * time.Hour, 3, 16 * time.Minute}, {12 * time.Hour, 1000, 12 * time.Hour},
	} {
		policy := &protocol.SnapshotPolicy{NextTimeMs: now.Add(c.storedDelay).UnixMilli(), FailureCount: c.failureCount, LastRun: &protocol.SnapshotTask{EndTimeMs: now.UnixMilli()}}
		if startTime, err := definition.ComputeStartTime(policy, now); err != nil || startTime.Sub(now) != c.expectedDelay {
			t.Errorf("%+v: got a delay of %v and error %v", c, startTime.Sub(now), err)
		}
	}
}

func TestListExpiredIDs(t *testing.T) {
	const day = 24 * time.Hour
	now := parseTime(t, "2027-01-08T12:00:00Z")
	for _, c := range []struct {
		definition Definition
		// kinds has one snapshot per day, oldest first. A kind in capitals is expected to be deleted.
		kinds string
	}{
		{Definition{}, "good FAILED good failed"},
		{Definition{}, "good FAILED" + strings.Repeat(" failed", maxFailedCount)},
		{Definition{MaxCount: 7}, "archived FAILED good"},
		{Definition{MaxCount: 2}, "GOOD GOOD good FAILED good"},
		{Definition{MaxCount: 1}, "good INTERRUPTED FAILED" + strings.Repeat(" failed", maxFailedCount)},
		{Definition{MaxAge: time.Second}, "GOOD good failed failed"},
		{Definition{MaxAge: time.Second, MinCount: 2}, "GOOD good good"},
		{Definition{MaxAge: 2*day + time.Hour, MaxCount: 3}, "GOOD GOOD good good"},
		{Definition{MaxCount: 1}, "manual foreign restoring running INTERRUPTED good interrupted failed"},
		{Definition{MaxCount: 1}, "good manual foreign"},
		{Definition{MaxCount: 1}, "GOOD good other"},
		{Definition{MaxCount: 1}, "GONE good"},
		{Definition{MaxCount: 1}, "GOOD good FAILED omitting failed"},
		{Definition{MaxAge: time.Second}, "GOOD good omitting"},
		{Definition{MaxCount: 1}, "OMITTING omitting omitting"},
		{Definition{MaxCount: 1}, "GOOD OMITTING good"},
		{Definition{MaxCount: 1}, "GONE source GOOD good"},
		{Definition{MaxCount: 1}, "GOOD good future"},
		{Definition{MaxAge: time.Second}, "latest GOOD good"},
	} {
		records := &protocol.StateDelta{ClusterId: "cluster", Indices: []*protocol.Index{{Name: "scans", Uuid: "scans"}}, Repositories: []*protocol.Repository{{Name: "backups"}}}
		var snapshots []*service.Backup
		var expectedIDs []string
		kinds := strings.Fields(c.kinds)
		for i, kind := range kinds {
			snapshot := &service.Backup{
				ID: fmt.Sprint(i), ClusterID: "cluster", StartTime: now.Add(time.Duration(i-len(kinds)) * day), UserMetadata: `{"sm_policy": "nightly"}`,
				Indices: []service.SnapshotIndex{{Name: "scans", UUID: "scans"}}, Result: &service.SnapshotResult{},
			}
			switch strings.ToLower(kind) {
			case "failed":
				snapshot.Result.Failure = "failure"
			case "archived":
				snapshot.IsCorrupt, snapshot.Result.Failure = true, "the result is archived"
			case "omitting":
				snapshot.Result.OmittedIndexUUIDs = []string{"depots"}
			case "interrupted":
				snapshot.Result = nil
			case "running":
				snapshot.Result, records.Repositories[0].Tasks = nil, []*protocol.SnapshotTask{{SnapshotId: snapshot.ID}}
			case "manual":
				snapshot.UserMetadata = ""
			case "foreign":
				snapshot.ClusterID = "another"
			case "restoring":
				records.Indices = append(records.Indices, &protocol.Index{Name: "restored", Restore: &protocol.IndexRestore{SnapshotId: snapshot.ID}})
			case "future":
				snapshot.StartTime = now.Add(365 * day)
			case "latest":
				records.Repositories[0].Policies = []*protocol.SnapshotPolicy{{Name: "nightly", LastRun: &protocol.SnapshotTask{SnapshotId: snapshot.ID}}}
			case "source":
				records.Indices = append(records.Indices, &protocol.Index{Name: "restored", Uuid: "restored", Origin: &protocol.IndexOrigin{SnapshotId: snapshot.ID}})
			case "other", "gone":
				snapshot.Indices[0].UUID = "an index that no longer exists"
			}
			if snapshots = append(snapshots, snapshot); kind == strings.ToUpper(kind) {
				expectedIDs = slices.Insert(expectedIDs, 0, snapshot.ID)
			}
		}
		if ids := c.definition.ListExpiredIDs(cluster.BuildState(records), "nightly", snapshots, now); !slices.Equal(ids, expectedIDs) {
			t.Errorf("%+v: deletes %v, expected %v", c, ids, expectedIDs)
		}
	}
}

func TestPolicyKeepsTheNewestSnapshotOfEachEndedHistory(t *testing.T) {
	state := cluster.BuildState(&protocol.StateDelta{
		Indices: []*protocol.Index{{Name: "scans", Uuid: "scans", FirstShardId: 1, Settings: &protocol.IndexSettings{ShardCount: 2}}},
		Shards:  []*protocol.Shard{{Id: 1}, {Id: 2, HistoryId: 7}},
	})
	var snapshots []*service.Backup
	for i, historyNumbers := range [][]uint64{nil, nil, {1, 1}, {1, 1}, {1, 4}, {1, 8}, {1, 8}} {
		snapshots = append(snapshots, &service.Backup{
			ID: fmt.Sprint(i), UserMetadata: `{"sm_policy": "nightly"}`, Indices: []service.SnapshotIndex{{Name: "scans", UUID: "scans"}},
			Result: &service.SnapshotResult{HistoryNumbers: map[string][]uint64{"scans": historyNumbers}},
		})
	}
	expectedIDs := []string{"5", "2", "0"}
	if ids := (&Definition{MaxCount: 1}).ListExpiredIDs(state, "nightly", snapshots, time.Now()); !slices.Equal(ids, expectedIDs) {
		t.Errorf("the policy deletes %v, expected %v", ids, expectedIDs)
	}
}

func TestPolicyKeepsTheSourceOfARestoredIndexAfterADataLoss(t *testing.T) {
	state := cluster.BuildState(&protocol.StateDelta{
		Indices: []*protocol.Index{{
			Name: "scans", Uuid: "restored", FirstShardId: 1, Settings: &protocol.IndexSettings{ShardCount: 1}, Origin: &protocol.IndexOrigin{SnapshotId: "source"},
		}},
		Shards: []*protocol.Shard{{Id: 1, HistoryId: 7}},
	})
	buildSnapshot := func(id, indexUUID string, historyNumber uint64) *service.Backup {
		return &service.Backup{
			ID: id, UserMetadata: `{"sm_policy": "nightly"}`, Indices: []service.SnapshotIndex{{Name: "scans", UUID: indexUUID}},
			Result: &service.SnapshotResult{HistoryNumbers: map[string][]uint64{indexUUID: {historyNumber}}},
		}
	}
	// The second snapshot is of an unknown history, from before the loss, or from after it.
	for historyNumber, expectedIDs := range map[uint64][]string{0: nil, 1: {"source"}, 8: {"second"}} {
		snapshots := []*service.Backup{buildSnapshot("source", "deleted", 1), buildSnapshot("second", "restored", historyNumber), buildSnapshot("third", "restored", 8)}
		if ids := (&Definition{MaxCount: 1}).ListExpiredIDs(state, "nightly", snapshots, time.Now()); !slices.Equal(ids, expectedIDs) {
			t.Errorf("historyNumber=%d: the policy deletes %v, expected %v", historyNumber, ids, expectedIDs)
		}
	}
}

func TestPolicyKeepsTheSnapshotsOfADeletedPolicyWithItsName(t *testing.T) {
	var snapshots []*service.Backup
	for i, policyID := range []string{"", "deleted", "current", "current"} {
		snapshots = append(snapshots, &service.Backup{ID: fmt.Sprint(i), PolicyID: policyID, UserMetadata: `{"sm_policy": "nightly"}`, Result: &service.SnapshotResult{}})
	}
	ids := (&Definition{ID: "current", MaxCount: 1}).ListExpiredIDs(cluster.BuildState(&protocol.StateDelta{}), "nightly", snapshots, time.Now())
	if expectedIDs := []string{"2"}; !slices.Equal(ids, expectedIDs) {
		t.Errorf("the policy deletes %v, expected %v", ids, expectedIDs)
	}
}

package repository

import (
	"testing"

	"syncset/internal/core/protocol"
	"syncset/internal/service"
	"syncset/internal/testutil"
)

func TestOnlySnapshotsWithSharedGrantsExcludeEarlierReaders(t *testing.T) {
	for _, grantsFrom := range []string{"", "first"} {
		f := newFixture(t)
		metadata := &protocol.StateDelta{Users: []*protocol.User{{Name: "first"}, {Name: "second", GrantsFrom: grantsFrom}}}
		testutil.RequireNoError(t, f.StartSnapshot(t.Context(), &service.Backup{Name: "monday", FormatVersion: FormatLargeParts}, metadata))
		snapshots, err := f.ListSnapshots(t.Context(), "monday")
		testutil.RequireNoError(t, err)
		if version, expectsNewerFormat := snapshots[0].FormatVersion, grantsFrom != ""; (version > FormatLargeParts) != expectsNewerFormat {
			t.Errorf("grants_from=%q: FormatVersion=%d, expectsNewerFormat=%t", grantsFrom, version, expectsNewerFormat)
		}
	}
}

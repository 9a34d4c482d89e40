package catalog

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

func TestSmallGrowthCountsTowardMetadataLimit(t *testing.T) {
	state := &cluster.State{Templates: map[string]*protocol.Template{
		"large": {Name: "large", Body: make([]byte, maxMetadataSize)}, "small": {Name: "small", Body: make([]byte, 900)},
	}}
	request := &protocol.AdminRequest{Operation: &protocol.AdminRequest_PutTemplate{PutTemplate: &protocol.Template{Name: "small", Body: make([]byte, 1800)}}}
	if CheckMetadataGrowth(state, request) == nil {
		t.Fatal("a template grew by 900 bytes beyond maxMetadataSize")
	}
}

func TestMetadataLimitExemptsOnlyEffectiveSettings(t *testing.T) {
	const storedSetting = "index.analysis.filter"
	index := &protocol.Index{Name: "scans", Uuid: "uuid", Settings: &protocol.IndexSettings{OtherSettings: map[string]string{storedSetting: strings.Repeat("x", 2000)}}}
	state, _, err := cluster.ApplyDelta(nil, (&cluster.State{
		Indices:   map[string]*protocol.Index{index.Name: index},
		Templates: map[string]*protocol.Template{"large": {Name: "large", Body: make([]byte, maxMetadataSize)}},
	}).BuildSnapshot())
	if err != nil {
		t.Fatal(err)
	}
	for name, isRefused := range map[string]bool{SettingRetention: false, SettingDeletionProtection: false, SettingDeferredMinInSyncCopies: false, storedSetting: true} {
		updated := proto.CloneOf(index)
		updated.Settings.ReplicaCount = 2
		updated.Settings.OtherSettings[name] += "1"
		err := CheckMetadataGrowth(state, &protocol.AdminRequest{Operation: &protocol.AdminRequest_UpdateIndex{UpdateIndex: updated}})
		if (err != nil) != isRefused {
			t.Errorf("%s: err=%v, expected isRefused=%t", name, err, isRefused)
		}
	}
}

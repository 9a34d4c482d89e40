package standby

import (
	"strings"
	"testing"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/catalog"
	"syncset/internal/testutil"
)

func TestTailMergesOnlyARetentionThatIsLongerAndUndisputed(t *testing.T) {
	state := cluster.BuildState(&protocol.StateDelta{ClusterVersion: cluster.LatestVersion})
	buildIndex := func(retention string) *protocol.Index {
		definition := catalog.Definition{Settings: catalog.Settings{catalog.SettingRetention: retention}}
		settings, err := definition.Resolve(state)
		testutil.RequireNoError(t, err)
		return &protocol.Index{Name: "scans", Settings: settings, StandbyPromotion: &protocol.StandbyPromotion{Phase: protocol.StandbyPromotion_TAIL_PENDING}}
	}
	// An empty sharedRetention is a promotion before cluster version 6.
	for _, test := range []struct{ sharedRetention, currentRetention, offeredRetention, expectedRetention, expectedReason string }{
		{"30d", "30d", "180d", "180d", ""},
		{"30d", "7d", "30d", "7d", ""},
		{"30d", "60d", "180d", "60d", "both sites"},
		{"30d", "30d", "7d", "30d", "could delete"},
		{"", "30d", "180d", "180d", ""},
		{"", "30d", "7d", "30d", "could delete"},
	} {
		index := buildIndex(test.currentRetention)
		if test.sharedRetention != "" {
			index.StandbyPromotion = newPendingTail(state, buildIndex(test.sharedRetention))
		}
		request, unmergedChanges := planDefinitionMerge(state, index, &protocol.SourceMetadata{Settings: catalog.FormatReplicatedSettings(buildIndex(test.offeredRetention).Settings)})
		if update := request.GetUpdateIndex(); update != nil {
			index.Settings = update.Settings
		}
		retention, reason := index.Settings.OtherSettings[catalog.SettingRetention], strings.Join(unmergedChanges, "\n")
		if retention != test.expectedRetention || !strings.Contains(reason, test.expectedReason) || (reason == "") != (test.expectedReason == "") {
			t.Errorf("%+v: retention=%s and unmergedChanges=%q", test, retention, unmergedChanges)
		}
	}
}

func TestTailKeepsTheFieldsThatTheOldSiteHasLost(t *testing.T) {
	state := cluster.BuildState(&protocol.StateDelta{ClusterVersion: cluster.LatestVersion})
	definition := catalog.Definition{Settings: catalog.Settings{}, Mappings: []byte(`{"properties":{"parcel":{"properties":{"depot":{"type":"keyword"}}}}}`)}
	settings, err := definition.Resolve(state)
	testutil.RequireNoError(t, err)
	index := &protocol.Index{Name: "scans", Settings: settings}
	index.StandbyPromotion = newPendingTail(state, index)
	source := &protocol.SourceMetadata{Settings: catalog.FormatReplicatedSettings(settings), Mappings: []byte(`{"properties":{"parcel":{"properties":{}}}}`)}
	if request, unmergedChanges := planDefinitionMerge(state, index, source); request != nil || len(unmergedChanges) != 1 {
		t.Errorf("request=%v and unmergedChanges=%q, expected only a report of the mappings", request, unmergedChanges)
	}
}

func TestTailReportsExpiredDocumentsIfBothSitesHaveChangedTheRetention(t *testing.T) {
	state := cluster.BuildState(&protocol.StateDelta{ClusterVersion: cluster.LatestVersion})
	buildSettings := func(retention string) *protocol.IndexSettings {
		definition := catalog.Definition{Settings: catalog.Settings{catalog.SettingRetention: retention}}
		settings, err := definition.Resolve(state)
		testutil.RequireNoError(t, err)
		return settings
	}
	for _, test := range []struct {
		offeredRetention string
		watermarkNs      int64
		isExpected       bool
	}{{"30d", 1, true}, {"60d", 1, true}, {"90d", 1, true}, {"30d", -1, false}, {"10s", 1, false}} {
		index := &protocol.Index{Name: "scans", Settings: buildSettings("10s")}
		index.StandbyPromotion = newPendingTail(state, index)
		index.Settings, index.ExpiryWatermarkNs = buildSettings("60d"), &test.watermarkNs
		request, _ := planDefinitionMerge(state, index, &protocol.SourceMetadata{Settings: catalog.FormatReplicatedSettings(buildSettings(test.offeredRetention))})
		if request.GetChangeStandbyPromotion().GetReplacement().GetHasExpiredRetainedDocuments() != test.isExpected {
			t.Errorf("%+v: request=%v", test, request)
		}
	}
}

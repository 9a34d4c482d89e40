package standby

import (
	"fmt"
	"testing"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

func TestPlanUserTailKeepsTheNewSitesChanges(t *testing.T) {
	const copiedVersion, sourceID = 10, "source"
	buildOffered := func(hash string, creationVersion, changeVersion uint64) *protocol.User {
		return &protocol.User{Name: "u", PasswordHash: []byte(hash), CreationVersion: creationVersion, ChangeVersion: changeVersion}
	}
	replicated, changed := &protocol.User{Name: "u", PasswordHash: []byte("old"), SourceClusterId: sourceID}, &protocol.User{Name: "u", PasswordHash: []byte("own")}
	for name, test := range map[string]struct {
		own, offered                             *protocol.User
		storedCount, deletedCount, shadowedCount int
	}{
		"unchanged":                                 {own: replicated, offered: buildOffered("old", 1, copiedVersion)},
		"created at the source":                     {offered: buildOffered("new", copiedVersion+1, copiedVersion+1), storedCount: 1},
		"changed at the source":                     {own: replicated, offered: buildOffered("new", 1, copiedVersion+1), storedCount: 1},
		"deleted at the source":                     {own: replicated, deletedCount: 1},
		"changed at the new site":                   {own: changed, offered: buildOffered("old", 1, copiedVersion)},
		"changed at both sites":                     {own: changed, offered: buildOffered("new", 1, copiedVersion+1), shadowedCount: 1},
		"deleted at the source, changed at the new": {own: changed},
		"changed at the source, deleted at the new": {offered: buildOffered("new", copiedVersion, copiedVersion+1)},
	} {
		state, source := &cluster.State{Users: map[string]*protocol.User{}}, &protocol.SourceMetadata{ClusterId: sourceID}
		if test.own != nil {
			state.Users[test.own.Name] = test.own
		}
		if test.offered != nil {
			source.Users = append(source.Users, test.offered)
		}
		plan := PlanUserTail(state, copiedVersion, source)
		actual, expected := fmt.Sprint(len(plan.Users), len(plan.DeletedNames), len(plan.ShadowedNames)), fmt.Sprint(test.storedCount, test.deletedCount, test.shadowedCount)
		if actual != expected {
			t.Errorf("%s: the stored, deleted and shadowed counts are %s, expected %s", name, actual, expected)
		}
	}
}

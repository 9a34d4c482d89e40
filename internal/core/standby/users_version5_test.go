package standby

import (
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

func TestPlanUserTailKeepsTheNewSitesChanges(t *testing.T) {
	const copiedVersion, sourceID = 10, "source"
	buildOffered := func(hash string, creationVersion, changeVersion uint64) *protocol.User {
		return &protocol.User{Name: "u", PasswordHash: []byte(hash), CreationVersion: creationVersion, ChangeVersion: changeVersion}
	}
	replicated, changed := &protocol.User{Name: "u", PasswordHash: []byte("old"), SourceClusterId: sourceID}, &protocol.User{Name: "u", PasswordHash: []byte("own")}
	// A forked source has the copied history through version 5.
	copiedLater := &protocol.User{Name: "u", PasswordHash: []byte("lost"), SourceClusterId: sourceID, SourceStateVersion: 6}
	for name, test := range map[string]struct {
		own, offered                             *protocol.User
		isForked, lacksFirstCopy                 bool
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
		"never copied":                              {lacksFirstCopy: true, offered: buildOffered("old", 0, 0), storedCount: 1},
		"created after the fork":                    {isForked: true, offered: buildOffered("new", 6, 6), storedCount: 1},
		"changed after the fork":                    {isForked: true, own: replicated, offered: buildOffered("new", 1, 6), storedCount: 1},
		"deleted after the fork":                    {isForked: true, own: replicated, deletedCount: 1},
		"created in the lost states":                {isForked: true, own: copiedLater, storedCount: 1, shadowedCount: 1},
		"changed in both histories":                 {isForked: true, own: copiedLater, offered: buildOffered("old", 1, 12), storedCount: 1, shadowedCount: 1},
		"deleted in the lost states":                {isForked: true, offered: buildOffered("old", 5, 12)},
	} {
		state, source := &cluster.State{ClusterID: "own", Users: map[string]*protocol.User{}}, &protocol.SourceMetadata{ClusterId: sourceID}
		if test.own != nil {
			state.Users[test.own.Name] = test.own
		}
		if test.offered != nil {
			source.Users = append(source.Users, test.offered)
		}
		copied := &protocol.StandbyMetadata{HasAllUsers: !test.lacksFirstCopy, SourceStateVersion: copiedVersion, SourceLeaderships: []*protocol.Leadership{{Id: 1, FirstVersion: 1}}}
		if source.Leaderships = copied.SourceLeaderships; test.isForked {
			source.Leaderships = append(source.Leaderships, &protocol.Leadership{Id: 2, FirstVersion: 6})
		}
		plan := planVersion5Tail(state, &protocol.Index{StandbyMetadata: copied}, source, 2*copiedVersion)
		if test.own == copiedLater && len(plan.Users) > 0 && !proto.Equal(plan.Users[0], copyWithOwner(copiedLater, "")) {
			t.Errorf("%s: the plan stores %v, expected the copied user without an owner", name, plan.Users[0])
		}
		actual, expected := fmt.Sprint(len(plan.Users), len(plan.DeletedNames), len(plan.ShadowedNames)), fmt.Sprint(test.storedCount, test.deletedCount, test.shadowedCount)
		if actual != expected {
			t.Errorf("%s: the stored, deleted and shadowed counts are %s, expected %s", name, actual, expected)
		}
	}
}

package auth

import (
	"fmt"
	"slices"
	"testing"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

func TestGrantsOfAllUsersAreLimited(t *testing.T) {
	grants, state := slices.Repeat([]*protocol.Grant{{}}, 100), &cluster.State{Users: map[string]*protocol.User{}}
	for _, userCount := range []int{10_000, 15_000} {
		for i := range userCount {
			state.Users[fmt.Sprint("user", i)] = &protocol.User{Grants: grants}
		}
		for name, expectsRefusal := range map[string]bool{"user0": false, "added": userCount == 15_000} {
			err := checkTotalGrantSize(state, &protocol.UserChanges{Users: []*protocol.User{{Name: name, Grants: grants}}})
			if (err != nil) != expectsRefusal {
				t.Errorf("userCount=%d, name=%s: got error %v, expectsRefusal=%t", userCount, name, err, expectsRefusal)
			}
		}
	}
}

package auth

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/valyala/fasthttp"

	"syncset/internal/core/cluster"
	"syncset/internal/core/cluster/clustertest"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi"
	"syncset/internal/httpapi/apitest"
	"syncset/internal/httpapi/catalog"
	"syncset/internal/httpapi/rest"
)

func TestGrantsOfAllUsersAreLimited(t *testing.T) {
	grants, state := slices.Repeat([]*protocol.Grant{{}}, 100), &cluster.State{Users: map[string]*protocol.User{}}
	for _, userCount := range []int{10_000, 15_000} {
		for i := range userCount {
			state.Users[fmt.Sprint("user", i)] = &protocol.User{Grants: append([]*protocol.Grant{{IdPrefix: fmt.Sprint(i)}}, grants[1:]...)}
		}
		for name, expectsRefusal := range map[string]bool{"user0": false, "added": userCount == 15_000} {
			err := checkTotalGrantSize(state, &protocol.UserChanges{Users: []*protocol.User{{Name: name, Grants: grants}}})
			if (err != nil) != expectsRefusal {
				t.Errorf("userCount=%d, name=%s: got error %v, expectsRefusal=%t", userCount, name, err, expectsRefusal)
			}
		}
	}
}

func TestUserBeyondTheGrantLimitGets400(t *testing.T) {
	backend, administrator := apitest.NewBackend(), &protocol.User{Name: "admin", Grants: []*protocol.Grant{{Role: "admin", IndexPattern: "*"}}}
	backend.ApplyChange(clustertest.BuildAdminChange(&protocol.AdminRequest{Operation: &protocol.AdminRequest_PutUser{PutUser: administrator}}))
	client := apitest.StartServer(t, httpapi.Options{
		Backend: backend, ExtraRoutes: NewRoutes(catalog.New(backend)),
		Authenticate: func(*fasthttp.RequestCtx, rest.Role) (rest.Principal, error) { return (*principal)(administrator), nil },
	})
	const body = `{"password":"ssk_AAAAAAAAAAAAAAAAAAAAAAAAAA","grants":["read:scans"]}`
	client.RequireStatus(200, "PUT "+UsersPath+"/first", body)
	backend.GetState().Users["first"].Grants = slices.Repeat([]*protocol.Grant{{}}, maxTotalGrantSize/grantOverheadSize)
	client.RequireStatus(400, "PUT "+UsersPath+"/second", body)
}

func TestUsersFitIntoAControllerSnapshot(t *testing.T) {
	long := slices.Repeat([]*protocol.Grant{{IdPrefix: strings.Repeat("x", 500)}}, 100)
	state := &cluster.State{Users: map[string]*protocol.User{"short": {Name: "short", Grants: slices.Repeat([]*protocol.Grant{{}}, 100)}}}
	for i := range 1000 {
		name := fmt.Sprint("user", i)
		state.Users[name] = &protocol.User{Name: name, Grants: slices.Clone(long)}
	}
	for user, expectsRefusal := range map[*protocol.User]bool{
		{Name: "added", Grants: long[:1]}:                                     true,
		{Name: "short", Grants: long[:10]}:                                    true, // Smaller in memory, but larger when encoded.
		{Name: "user0", Grants: long[:99]}:                                    false,
		{Name: "user1", Grants: long, OldPasswordHashes: [][]byte{{1, 2, 3}}}: false,
	} {
		if err := checkTotalGrantSize(state, &protocol.UserChanges{Users: []*protocol.User{user}}); (err != nil) != expectsRefusal {
			t.Errorf("name=%s: got error %v, expectsRefusal=%t", user.Name, err, expectsRefusal)
		}
	}
}

func buildGrants() (grants []*protocol.Grant) {
	for number := range maxGrantCount {
		grants = append(grants, &protocol.Grant{Role: "read", IndexPattern: fmt.Sprint("index", number)})
	}
	return grants
}

func TestEqualGrantListsCountOnce(t *testing.T) {
	users := []*protocol.User{{Name: "user0", Grants: buildGrants()}}
	for number := 1; number < 13_000; number++ {
		users = append(users, &protocol.User{Name: fmt.Sprint("user", number), GrantsFrom: "user0"})
	}
	changes := &protocol.UserChanges{Users: []*protocol.User{{Name: "added", Grants: buildGrants()}}}
	if err := checkTotalGrantSize(cluster.BuildState(&protocol.StateDelta{Users: users}), changes); err != nil {
		t.Errorf("got error %v, expected none", err)
	}
}

func TestDistinctGrantListsAreLimited(t *testing.T) {
	grants, changes := buildGrants(), &protocol.UserChanges{}
	for number := range 13_000 {
		ownGrant := &protocol.Grant{Role: "read", IndexPattern: fmt.Sprint("own", number)}
		changes.Users = append(changes.Users, &protocol.User{Name: fmt.Sprint("user", number), Grants: append(slices.Clone(grants[1:]), ownGrant)})
	}
	if checkTotalGrantSize(&cluster.State{}, changes) == nil {
		t.Errorf("%d distinct lists were accepted, expected an error", len(changes.Users))
	}
}

func TestAllUsersMayLoseAGrantOfTheirSharedList(t *testing.T) {
	var grants []*protocol.Grant
	for number := range 8 {
		grants = append(grants, &protocol.Grant{Role: "read", IndexPattern: fmt.Sprint(strings.Repeat("x", 70), number)})
	}
	users := make([]*protocol.User, cluster.MaxUserCount)
	for number := range users {
		users[number] = &protocol.User{Name: fmt.Sprint("user", number), PasswordHash: make([]byte, 64), Grants: grants}
	}
	state := cluster.BuildState(&protocol.StateDelta{Users: users})
	for grantCount := len(grants) - 1; grantCount > 0; grantCount-- {
		changes := &protocol.UserChanges{}
		for _, user := range users {
			changes.Users = append(changes.Users, &protocol.User{Name: user.Name, PasswordHash: user.PasswordHash, Grants: slices.Clone(grants[:grantCount])})
		}
		if err := checkTotalGrantSize(state, changes); err != nil {
			t.Errorf("grantCount=%d: %v", grantCount, err)
		}
	}
}

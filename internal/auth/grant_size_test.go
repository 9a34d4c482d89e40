package auth

import (
	"fmt"
	"slices"
	"testing"

	"github.com/valyala/fasthttp"

	"syncset/internal/core/cluster"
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

func TestUserBeyondTheGrantLimitGets400(t *testing.T) {
	backend := apitest.NewBackend()
	client := apitest.StartServer(t, httpapi.Options{
		Backend: backend, ExtraRoutes: NewRoutes(catalog.New(backend)),
		Authenticate: func(*fasthttp.RequestCtx, rest.Role) (rest.Principal, error) {
			return &principal{Grants: []*protocol.Grant{{Role: "admin", IndexPattern: "*"}}}, nil
		},
	})
	const body = `{"password":"ssk_AAAAAAAAAAAAAAAAAAAAAAAAAA","grants":["read:scans"]}`
	client.RequireStatus(200, "PUT "+UsersPath+"/first", body)
	backend.GetState().Users["first"].Grants = slices.Repeat([]*protocol.Grant{{}}, maxTotalGrantSize/grantOverheadSize)
	client.RequireStatus(400, "PUT "+UsersPath+"/second", body)
}

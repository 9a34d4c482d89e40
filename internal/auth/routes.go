package auth

import (
	"cmp"
	"encoding/json"
	"errors"
	"maps"
	"net/http"
	"slices"
	"strings"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/catalog"
	"syncset/internal/httpapi/rest"
)

// UsersPath lists the users. UsersPath/NAME is one user.
const UsersPath = "/_syncset/users"

// UserUpdate is the body that creates or changes a user. An omitted member keeps its value.
type UserUpdate struct {
	Password *string `json:"password,omitempty"`
	// Grants have the form ROLE:INDEX_PATTERN.
	Grants []string `json:"grants,omitempty"`
}

// UserDescription is one element of the list of users.
type UserDescription struct {
	Name   string   `json:"name"`
	Grants []string `json:"grants"`
}

type userHandlers struct {
	catalog *catalog.Catalog
}

// NewRoutes returns the routes that manage users.
func NewRoutes(clusterCatalog *catalog.Catalog) []rest.Route {
	handlers, userPaths := userHandlers{clusterCatalog}, []string{UsersPath + "/{name}"}
	return []rest.Route{
		{Name: "list_users", Methods: []string{http.MethodGet}, Paths: []string{UsersPath}, Role: rest.RoleAdmin, Handle: handlers.listUsers},
		{Name: "put_user", Methods: []string{http.MethodPut}, Paths: userPaths, Role: rest.RoleAdmin,
			Parameters: []string{"timeout"}, MaxBodySize: rest.MaxQueryBodySize, Handle: handlers.putUser},
		{Name: "delete_user", Methods: []string{http.MethodDelete}, Paths: userPaths, Role: rest.RoleAdmin,
			Parameters: []string{"timeout"}, Handle: handlers.deleteUser},
	}
}

func (h userHandlers) listUsers(call *rest.Call) error {
	users, descriptions := h.catalog.GetRecentState(call).Users, []UserDescription{}
	for _, name := range slices.Sorted(maps.Keys(users)) {
		description := UserDescription{Name: name}
		for _, grant := range users[name].Grants {
			description.Grants = append(description.Grants, grant.Role+":"+grant.IndexPattern)
		}
		descriptions = append(descriptions, description)
	}
	return call.WriteJSON(descriptions)
}

func (h userHandlers) putUser(call *rest.Call) error {
	if call.Principal == nil {
		return rest.NewArgumentError("this node does not authenticate clients, so a user would have no effect; start the cluster with --tls-dir")
	}
	body, err := call.ParseBody()
	if err != nil {
		return err
	}
	var update UserUpdate
	decoder := json.NewDecoder(strings.NewReader(body.Raw))
	decoder.DisallowUnknownFields()
	if decoder.Decode(&update) != nil {
		return rest.NewArgumentError(`request body must have the form {"password": "...", "grants": ["ROLE:PATTERN"]}`)
	}
	var newPasswordHash []byte
	if update.Password != nil {
		if newPasswordHash, err = HashPassword(*update.Password); err != nil {
			return rest.NewArgumentError("%v", err)
		}
	}
	name := call.GetVariable("name")
	return h.commitChange(call, func(state *cluster.State, request *protocol.AdminRequest) error {
		user, err := update.applyTo(name, state.Users[name], newPasswordHash)
		if err != nil {
			return rest.NewArgumentError("%v", err)
		}
		request.Operation = &protocol.AdminRequest_PutUser{PutUser: user}
		if isAdministrator(user) {
			return nil
		}
		return checkOtherAdministratorRemains(state, name)
	})
}

// applyTo returns the user after the update. existing is nil for a new user.
func (u *UserUpdate) applyTo(name string, existing *protocol.User, newPasswordHash []byte) (*protocol.User, error) {
	user := &protocol.User{Name: name, PasswordHash: existing.GetPasswordHash(), Grants: existing.GetGrants()}
	var grantsErr, passwordErr error
	if u.Grants != nil || existing == nil {
		user.Grants, grantsErr = parseGrants(u.Grants)
	}
	if u.Password != nil {
		user.PasswordHash = newPasswordHash
	} else if existing == nil {
		passwordErr = errors.New("a new user needs a password")
	}
	return user, errors.Join(ValidateUserName(name), grantsErr, passwordErr)
}

func (h userHandlers) deleteUser(call *rest.Call) error {
	name := call.GetVariable("name")
	return h.commitChange(call, func(state *cluster.State, request *protocol.AdminRequest) error {
		request.Operation = &protocol.AdminRequest_DeleteUser{DeleteUser: name}
		return checkOtherAdministratorRemains(state, name)
	})
}

// commitChange calls setOperation again if any user changes before the request is committed.
func (h userHandlers) commitChange(call *rest.Call, setOperation func(*cluster.State, *protocol.AdminRequest) error) error {
	err := h.catalog.CommitConditionalChange(call.GetDeadline(), func(state *cluster.State) (*protocol.AdminRequest, error) {
		request := &protocol.AdminRequest{ExpectedUsersDigest: state.ComputeUsersDigest()}
		return request, setOperation(state, request)
	})
	return cmp.Or(err, call.WriteAcknowledged())
}

func checkOtherAdministratorRemains(state *cluster.State, name string) error {
	if !isAdministrator(state.Users[name]) {
		return nil
	}
	for otherName, user := range state.Users {
		if otherName != name && isAdministrator(user) {
			return nil
		}
	}
	return rest.NewArgumentError("user [%s] is the only one with admin:*; give another user that grant first", name)
}

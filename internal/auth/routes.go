package auth

import (
	"cmp"
	"encoding/json"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"syncset/internal/core/access"
	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/catalog"
	"syncset/internal/httpapi/jsonvalue"
	"syncset/internal/httpapi/rest"
	"syncset/internal/service"
)

// UsersPath lists the users. UsersPath/NAME is one user.
const UsersPath = "/_syncset/users"

// MaxBatchSize is the most users that one PUT of UsersPath changes. Its body maps names to UserUpdates.
const MaxBatchSize = 500

// UserDescription is one element of the list of users.
type UserDescription struct {
	Name   string   `json:"name"`
	Grants []string `json:"grants"`
	// OldPasswordCount counts the replaced passwords that are still valid.
	OldPasswordCount int `json:"old_password_count,omitempty"`
}

type userHandlers struct {
	catalog *catalog.IndexResolver
}

// NewRoutes returns the routes that manage users.
func NewRoutes(clusterCatalog *catalog.IndexResolver) []rest.Route {
	handlers, userPaths := userHandlers{clusterCatalog}, []string{UsersPath + "/{name}"}
	return []rest.Route{
		{Name: "list_users", Methods: []string{http.MethodGet}, Paths: []string{UsersPath}, Role: rest.RoleAdmin, Handle: handlers.listUsers},
		{Name: "put_user", Methods: []string{http.MethodPut}, Paths: userPaths, Role: rest.RoleAdmin,
			Parameters: []string{"timeout"}, MaxBodySize: rest.MaxQueryBodySize, Handle: handlers.putUser},
		{Name: "put_users", Methods: []string{http.MethodPut}, Paths: []string{UsersPath}, Role: rest.RoleAdmin,
			Parameters: []string{"timeout"}, MaxBodySize: rest.MaxQueryBodySize, Handle: handlers.putUsers},
		{Name: "delete_user", Methods: []string{http.MethodDelete}, Paths: userPaths, Role: rest.RoleAdmin,
			Parameters: []string{"timeout"}, Handle: handlers.deleteUser},
	}
}

func (h userHandlers) listUsers(call *rest.Call) error {
	state := h.catalog.GetRecentState(call)
	users := slices.SortedFunc(maps.Values(state.Users), func(left, right *protocol.User) int { return strings.Compare(left.Name, right.Name) })
	// Shared lists of grants make the response far larger than the state, so each is encoded once, and the response is reserved.
	const userOverheadSize = 48
	encodedGrants, size := make(map[*protocol.User][]byte, len(users)), 0
	for user, source := range state.IterateGrantLists(slices.Values(users)) {
		if encodedGrants[user] = encodedGrants[source]; source == nil {
			encodedGrants[user], _ = json.Marshal(access.Grants(user.Grants).FormatTexts()) // Strings always encode.
		}
		size += userOverheadSize + len(user.Name) + len(encodedGrants[user])
	}
	if err := call.ReserveMemory(size); err != nil {
		return err
	}
	output := append(slices.Grow(call.Output, size), '[')
	for _, user := range users {
		output = jsonvalue.AppendString(jsonvalue.AppendSeparator(output), `{"name":`, user.Name)
		output = append(append(output, `,"grants":`...), encodedGrants[user]...)
		if count := len(user.OldPasswordHashes); count > 0 {
			output = jsonvalue.AppendUint(output, `,"old_password_count":`, uint64(count))
		}
		output = append(output, '}')
	}
	call.Output = append(output, ']')
	return nil
}

func decodeUpdate(call *rest.Call, update any, expectedForm string) error {
	if call.Principal == nil {
		return rest.NewArgumentError("this node does not authenticate clients, so a user would have no effect; start the cluster with --tls-dir")
	}
	body, err := call.ParseBody()
	if err != nil {
		return err
	}
	decoder := json.NewDecoder(strings.NewReader(body.Raw))
	decoder.DisallowUnknownFields()
	if decoder.Decode(update) != nil {
		return rest.NewArgumentError("request body must have the form %s", expectedForm)
	}
	return nil
}

const updateForm = `{"password": "...", "keep_old_password": false, "grants": ["ROLE:PATTERN"]}`

func (h userHandlers) putUser(call *rest.Call) error {
	var update UserUpdate
	if err := decodeUpdate(call, &update, updateForm); err != nil {
		return err
	}
	return h.commitUpdates(call, map[string]UserUpdate{call.GetVariable("name"): update})
}

func (h userHandlers) putUsers(call *rest.Call) error {
	var updates map[string]UserUpdate
	if err := decodeUpdate(call, &updates, `{"NAME": `+updateForm+`}`); err != nil {
		return err
	}
	if len(updates) == 0 || len(updates) > MaxBatchSize {
		return rest.NewArgumentError("request has %d users, expected 1 to %d", len(updates), MaxBatchSize)
	}
	return h.commitUpdates(call, updates)
}

func (h userHandlers) commitUpdates(call *rest.Call, updates map[string]UserUpdate) error {
	hashes, err := hashPasswords(updates)
	if err != nil {
		return rest.NewArgumentError("%v", err)
	}
	err = h.commitChanges(call, func(state *cluster.State) (*protocol.UserChanges, error) {
		changes := &protocol.UserChanges{}
		for name, update := range updates {
			user, err := update.applyTo(state, name, hashes[name])
			if err != nil {
				return nil, rest.NewArgumentError("user [%s]: %v", name, err)
			}
			changes.Users = append(changes.Users, user)
		}
		return changes, nil
	})
	if err == nil { // An invalid name or grant could be a misplaced password.
		call.DescribeChange("users", describeUpdates(updates))
	}
	return err
}

func (h userHandlers) deleteUser(call *rest.Call) error {
	return h.commitChanges(call, func(*cluster.State) (*protocol.UserChanges, error) {
		return &protocol.UserChanges{DeletedNames: []string{call.GetVariable("name")}}, nil
	})
}

// commitChanges calls buildChanges again if a user on which its result depends changes before the commit.
func (h userHandlers) commitChanges(call *rest.Call, buildChanges func(*cluster.State) (*protocol.UserChanges, error)) error {
	changesExistingUser := false
	err := h.catalog.CommitConditionalChange(call, func(state *cluster.State) (*protocol.AdminRequest, error) {
		changes, err := buildChanges(state)
		if err == nil {
			err = cmp.Or(checkOwnership(state, changes), checkTotalGrantSize(state, changes))
		}
		if err == nil {
			changesExistingUser = changesExistingUser || len(changes.DeletedNames) > 0 ||
				slices.ContainsFunc(changes.Users, func(user *protocol.User) bool { return state.Users[user.Name] != nil })
			err = addExpectedUsers(state, changes)
		}
		return &protocol.AdminRequest{Operation: &protocol.AdminRequest_ChangeUsers{ChangeUsers: changes}}, err
	})
	if err != nil {
		return err
	}
	h.catalog.WaitForPropagation() // Otherwise a revoked password would outlast the acknowledgement on other nodes.
	if changesExistingUser {
		// Gateways cannot be queried. One that stays paused through this delay detects its pause.
		time.Sleep(service.MinDetectedPause)
	}
	return call.WriteAcknowledged()
}

// addExpectedUsers makes changes conditional on the users that it changes. If those include an administrator
// and leave none, it also expects another administrator, and fails if there is none.
func addExpectedUsers(state *cluster.State, changes *protocol.UserChanges) error {
	names := slices.Clone(changes.DeletedNames)
	for _, user := range slices.Concat(changes.Users, changes.MergedUsers) {
		names = append(names, user.Name)
	}
	for _, name := range names {
		changes.ExpectedUsers = append(changes.ExpectedUsers, state.GetExpectedUser(name))
	}
	administratorIndex := slices.IndexFunc(changes.ExpectedUsers, isAdministrator)
	if administratorIndex < 0 || slices.ContainsFunc(listStoredUsers(changes), isAdministrator) {
		return nil
	}
	for name, user := range state.Users {
		if isAdministrator(user) && !slices.Contains(names, name) {
			changes.ExpectedUsers = append(changes.ExpectedUsers, user)
			return nil
		}
	}
	return rest.NewArgumentError("without user [%s], nobody has admin:*; give another user that grant first", names[administratorIndex])
}

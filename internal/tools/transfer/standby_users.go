package transfer

import (
	"fmt"
	"log/slog"
	"slices"

	"github.com/tidwall/gjson"
)

const (
	namesPerLogLine = 100
	// maxShadowedNameCount bounds a warning that every start of a replicator repeats.
	maxShadowedNameCount = 10
)

func logShadowedUsers(response gjson.Result, message string) {
	if names := response.Get("shadowed_users").Array(); len(names) > 0 {
		slog.Warn(message, "user_count", len(names), "first_names", fmt.Sprint(names[:min(len(names), maxShadowedNameCount)]))
	}
}

// logConflictingUsers logs every name, because no later response repeats them.
func logConflictingUsers(response gjson.Result) {
	for names := range slices.Chunk(response.Get("conflicting_users").Array(), namesPerLogLine) {
		slog.Warn("both sites have changed these users, so the passwords and grants that are in doubt are revoked at --to; set them again if they are needed", "names", fmt.Sprint(names))
	}
}

// checkRetainedAdministrator returns an error if the response to a PUT of metadata reports a revocation that it has not stored.
func checkRetainedAdministrator(response gjson.Result) error {
	if name := response.Get("retained_administrator"); name.Exists() {
		return fmt.Errorf("--from has revoked user [%s] or its grant admin:*, but it is the last administrator at --to, where it still works; "+
			"give another user that grant there, or run `syncset users reset-admin`", name.Str)
	}
	return nil
}

package mutation

import (
	"regexp"
	"testing"
)

const (
	userMergeSource       = "usermerge/merge.go"
	userRevocationsSource = "userstamp/revocations.go"
	userPlanSource        = "standby/user_plan.go"
)

// userMutations are detected by the model test of package usermerge.
var userMutations = map[string]patch{
	"keep no tombstone":                    {"cluster/users.go", "if len(tombstone.Revocations) > 0 {", "if false {"},
	"ignore the source's tombstones":       {userPlanSource, "slices.Concat(r.Source.Users, r.Source.UserTombstones)", "slices.Clone(r.Source.Users)"},
	"lock a user that the source has lost": {userPlanSource, " && !isOffered[name]", " && !isOffered[name] && false"},
	"remove the last administrator":        {userPlanSource, "countAdministrators(state) == len(removals)", "false"},
	"forget the own revocations":           {userMergeSource, "userstamp.Revocations(own.GetRevocations())", "userstamp.Revocations(nil)"},
	"unite the grants in a conflict":       {userMergeSource, "common := IntersectGrants(a.grants, b.grants)", "common := slices.Concat(a.grants, b.grants)"},
	"accept a value below the listed":      {userRevocationsSource, "value.GetChangeNumber() < revoked.GetMinChangeNumber() || ", ""},
	"restore a revoked user unasked":       {"usermerge/restore.go", "if isRequested && ", "if "},
	"replace an unrelated own user":        {userMergeSource, " && userstamp.HaveSameAccess(own, offered)", ""},
	"take a list in doubt for replaced":    {userMergeSource, "isAValid && m.revocations.AreGrantsReplaced(", "isAValid && m.revocations.AreGrantsRevoked("},
	"identify a list by its content":       {userRevocationsSource, "{Fingerprint: authorID, ", "{Fingerprint: fingerprint, "},
	"adopt no stamp after an upgrade":      {userPlanSource, "r.adoptStamps(state); len(plan.Records) > 0", "nil; false"},
	"skip the changes made at version 5":   {"standby/users_version5.go", "if !r.hasStamps(state) || copied.GetHasUserStamps() {", "if copied.GetHasUserStamps() || true {"},
}

func TestUserMutationsAreDetected(t *testing.T) {
	requireModelViolations(t, userMutations, "usermerge", regexp.MustCompile(`users violated.*`))
}

package usermerge

import (
	"fmt"
	"strings"
	"testing"

	"syncset/internal/core/access"
	"syncset/internal/core/protocol"
	"syncset/internal/core/userstamp"
)

// buildRecord parses "PASSWORD,... GRANT,...", or "deleted".
func buildRecord(text string) *protocol.User {
	record := &protocol.User{Name: "scanner"}
	if passwords, grants, isLive := strings.Cut(text, " "); isLive {
		for password := range strings.SplitSeq(passwords, ",") {
			record.OldPasswordHashes = append(record.OldPasswordHashes, []byte(password))
		}
		record.PasswordHash, record.OldPasswordHashes = record.OldPasswordHashes[0], record.OldPasswordHashes[1:]
		for grant := range strings.SplitSeq(grants, ",") {
			record.Grants = append(record.Grants, access.SplitGrant(grant))
		}
	}
	return record
}

func applyChanges(record *protocol.User, clusterID, changes string) *protocol.User {
	for change := range strings.SplitSeq(changes, "; ") {
		if change != "" {
			record = userstamp.StampChange(record, buildRecord(change), clusterID)
		}
	}
	return record
}

func TestMergeKeepsTheRevocationsOfBothSides(t *testing.T) {
	const manyRotations = "c write:a; d write:a; e write:a; f write:a; g write:a; h write:a"
	for name, test := range map[string]struct {
		own, offered, expected string
		hasConflict            bool
	}{
		"unchanged":                       {expected: "a,b write:a"},
		"deleted":                         {offered: "deleted", expected: "deleted"},
		"deleted at the own site":         {own: "deleted", expected: "deleted"},
		"created again":                   {offered: "deleted; a read:a", expected: "a read:a"},
		"created again at the own site":   {own: "deleted; c read:a", expected: "c read:a"},
		"deleted and regranted":           {own: "a,b read:a", offered: "deleted", expected: "deleted", hasConflict: true},
		"deleted and rotated":             {own: "deleted", offered: "c write:a", expected: "deleted", hasConflict: true},
		"rotated and regranted":           {own: "a,b read:a", offered: "c write:a", expected: "c read:a"},
		"rotated at both":                 {own: "c write:a", offered: "d write:a", expected: "c write:a", hasConflict: true},
		"rotated alike at both":           {own: "c write:a", offered: "c write:a", expected: "c write:a"},
		"old password kept and revoked":   {own: "c,a,b write:a", offered: "a write:a", expected: "c,a write:a"},
		"regranted at both":               {own: "a,b write:*,read:z", offered: "a,b read:a,create:b:x,admin:c", expected: "a,b read:a,create:b:x", hasConflict: true},
		"no common grant":                 {own: "a,b read:b", offered: "a,b read:c", expected: "deleted", hasConflict: true},
		"grants set back":                 {offered: "a,b read:a; a,b write:a", expected: "a,b write:a"},
		"more rotations than are listed":  {offered: manyRotations, expected: "h write:a"},
		"older than the listed passwords": {own: manyRotations, expected: "h write:a"},
	} {
		for _, base := range []*protocol.User{buildRecord("a,b write:a"), applyChanges(nil, "east", "a,b write:a")} {
			t.Run(fmt.Sprintf("%s, stamped=%t", name, base.Stamp != nil), func(t *testing.T) {
				offered := applyChanges(base, "east", test.offered)
				record, hasConflict := MergeRecords(applyChanges(base, "west", test.own), offered, PreferOwn)
				if !userstamp.HaveSameAccess(record, buildRecord(test.expected)) || hasConflict != test.hasConflict {
					t.Errorf("the result is %v with hasConflict=%t, expected %q and %t", record, hasConflict, test.expected, test.hasConflict)
				}
				if failback, _ := MergeRecords(offered, record, PreferOffered); !userstamp.HaveSameAccess(failback, record) {
					t.Errorf("the failback gives %v, expected %v", failback, record)
				}
			})
		}
	}
}

func TestMergeKeepsAnUnrelatedUserOfTheSameName(t *testing.T) {
	own, offered := applyChanges(nil, "west", "a read:a"), applyChanges(nil, "east", "b write:*")
	for _, changes := range []string{"", "c write:*; d write:*; e write:*; f write:*; g write:*; h write:*", "deleted"} {
		if record, hasConflict := MergeRecords(own, applyChanges(offered, "east", changes), PreferOffered); !userstamp.HaveSameAccess(record, own) || hasConflict {
			t.Errorf("after %q the result is %v with hasConflict=%t, expected the own user", changes, record, hasConflict)
		}
	}
}

package audit

import (
	"io"
	"path/filepath"
	"testing"
)

// newKeyOperation returns an operation that writes or reads value. Its result has version, unless that is 0.
func newKeyOperation(kind string, status int, value, version int64) operation {
	o := operation{Kind: kind, documentKey: documentKey{Index: "registers", ID: "k"}, Status: status}
	if o.isWrite() {
		o.Written = value
	}
	if version != 0 {
		o.revision = newRevision(version, version-1, value)
	}
	return o
}

func addVersionCondition(o operation, version int64) operation {
	o.Condition = &revision{Version: version}
	return o
}

func addExternalVersion(o operation, version int64) operation {
	o.VersionType, o.ExternalVersion = "external", version
	return o
}

func TestSequentialHistoriesOfOneKey(t *testing.T) {
	missingUpdate, unknownWrite := newKeyOperation(kindGet, 404, 0, 0), newKeyOperation(kindIndex, statusNoResponse, 2, 0)
	missingUpdate.Via, missingUpdate.ErrorType = viaNoopItem, "document_missing_exception"
	// Each history follows the creation of value 1.
	for name, test := range map[string]struct {
		operations    []operation
		expectedCheck string
	}{
		"all kinds in sequence": {[]operation{
			addVersionCondition(newKeyOperation(kindIndex, 200, 2, 2), 1),
			addVersionCondition(newKeyOperation(kindIndex, 409, 3, 0), 1),
			newKeyOperation(kindDelete, 200, 4, 3),
			missingUpdate,
			addExternalVersion(newKeyOperation(kindIndex, 409, 5, 0), 3),
			addExternalVersion(newKeyOperation(kindIndex, 201, 6, 9), 9),
			newKeyOperation(kindGet, 200, 6, 9),
		}, ""},
		"unknown write is applied late": {[]operation{unknownWrite, newKeyOperation(kindGet, 200, 1, 1), newKeyOperation(kindGet, 200, 2, 2)}, ""},
		"unknown write vanishes":        {[]operation{unknownWrite, newKeyOperation(kindIndex, 200, 3, 2)}, ""},
		"lost write":                    {[]operation{newKeyOperation(kindGet, 404, 0, 0)}, checkLinearizable},
		"stale read":                    {[]operation{newKeyOperation(kindIndex, 200, 2, 2), newKeyOperation(kindGet, 200, 1, 1)}, checkLinearizable},
		"dirty read":                    {[]operation{unknownWrite, newKeyOperation(kindGet, 200, 2, 2), newKeyOperation(kindGet, 200, 1, 1)}, checkLinearizable},
		"write applied twice":           {[]operation{unknownWrite, newKeyOperation(kindGet, 200, 2, 3)}, checkLinearizable},
		"false conflict":                {[]operation{addVersionCondition(newKeyOperation(kindIndex, 409, 2, 0), 1)}, checkLinearizable},
		"second create":                 {[]operation{newKeyOperation(kindCreate, 201, 2, 2)}, checkLinearizable},
		"refused write visible":         {[]operation{newKeyOperation(kindIndex, 503, 2, 0), newKeyOperation(kindGet, 200, 2, 2)}, checkNotApplied},
		"conflicting write visible":     {[]operation{newKeyOperation(kindCreate, 409, 2, 0), newKeyOperation(kindGet, 200, 2, 2)}, checkNotApplied},
		"changed version":               {[]operation{newKeyOperation(kindGet, 200, 1, 2)}, checkAtMostOnce},
		"invalid response":              {[]operation{newKeyOperation(kindGet, statusMalformed, 0, 0)}, checkStatuses},
	} {
		t.Run(name, func(t *testing.T) {
			r := &namedRecord{byName: map[string]*operation{}}
			r.addOperation("create", newKeyOperation(kindCreate, 201, 1, 1))
			r.byName["create"].IsFinal = true // These histories need no final read.
			for _, o := range test.operations {
				r.addOperation("", o)
			}
			r.addOperation("verify", operation{Kind: kindVerify, IsFinal: true, Status: 200, CopyCount: 3})
			violations := checkRecord(r.operations).violations
			if test.expectedCheck == "" && len(violations) > 0 || test.expectedCheck != "" && len(violations[test.expectedCheck]) == 0 {
				t.Errorf("the violations are %v, expected %q", violations, test.expectedCheck)
			}
			path := filepath.Join(t.TempDir(), "record")
			if err := writeRecord(path, r.operations); err != nil {
				t.Fatal(err)
			}
			if _, err := CheckFile(path, io.Discard); (err == nil) != (test.expectedCheck == "") {
				t.Errorf("CheckFile returned %v, expected an error exactly for a violation", err)
			}
		})
	}
}

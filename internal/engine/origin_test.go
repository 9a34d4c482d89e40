package engine

import (
	"bytes"
	"log/slog"
	"strings"
	"testing"

	"syncset/internal/core/protocol"
	"syncset/internal/testutil"
)

// A table returns only a prefix of a large value, which must have the whole origin.
func TestOriginSurvivesAFlush(t *testing.T) {
	const copyID = 1
	options := Options{Directory: t.TempDir(), MemoryBudget: 64 << 20, Logger: slog.New(slog.DiscardHandler)}
	e, _, err := Open(options)
	testutil.RequireNoError(t, err)
	e.CreateCopy(1, copyID)
	origin := protocol.Origin(strings.Repeat("o", protocol.MaxOriginSize))
	entries := []protocol.Entry{
		{Operation: protocol.OperationCreate, Key: protocol.NewKey("", "small"), Source: []byte("{}")},
		{Operation: protocol.OperationCreate, Key: protocol.NewKey("", "large"), Source: bytes.Repeat([]byte("x"), protocol.MaxSourceSize)},
		{Operation: protocol.OperationDeleteAbsent, Key: protocol.NewKey("", "deleted")},
	}
	for i := range entries {
		entries[i].Position, entries[i].Origin = protocol.Position{Term: 1, SeqNo: uint64(i + 1)}, origin
	}
	e.Apply(copyID, entries)
	testutil.RequireNoError(t, e.Close())
	e, _, err = Open(options)
	testutil.RequireNoError(t, err)
	defer e.Close()
	for _, entry := range entries {
		for _, action := range []protocol.Action{protocol.ActionIndex, protocol.ActionUpdate} {
			stored, err := e.Lookup(copyID, []protocol.Write{{Action: action, Key: entry.Key}})
			testutil.RequireNoError(t, err)
			if stored[0].Origin != origin || action == protocol.ActionUpdate && !bytes.Equal(stored[0].Source, entry.Source) {
				t.Errorf("id=%s action=%d: the origin has %d bytes and the source %d, expected %d and %d",
					entry.Key.GetID(), action, len(stored[0].Origin), len(stored[0].Source), len(origin), len(entry.Source))
			}
		}
	}
}

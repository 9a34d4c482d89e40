package feed

import (
	"slices"
	"strings"
	"testing"

	"syncset/internal/core/partition"
	"syncset/internal/core/protocol"
)

// listWindowPages reads keys, each a routing letter and an id, in one window, and returns the pages' keys.
func listWindowPages(keys string, read protocol.Read) (pages []string) {
	scan := func(_, _ uint64, afterKey protocol.Key, visit func(*protocol.Document) bool) (partition.Summary, error) {
		for text := range strings.FieldsSeq(keys) {
			if key := protocol.NewKey(text[:1], text); key > afterKey && !visit(&protocol.Document{Key: key}) {
				break
			}
		}
		return partition.Summary{Applied: protocol.Position{SeqNo: 9}}, nil
	}
	for read.Cursor = (&protocol.Cursor{}); !read.Cursor.IsCaughtUp; {
		result, _ := ScanWindow(&read, scan, func(document *protocol.Document) protocol.Document { return *document })
		var ids []string
		for _, document := range result.Documents {
			ids = append(ids, document.Key.GetID())
		}
		pages, read.Cursor = append(pages, strings.Join(ids, " ")), result.Cursor
	}
	return pages
}

func TestWindowPagesEndBetweenRoutingValuesWherePossible(t *testing.T) {
	const keys = "a1 a2 b1 b2 c1 c2 c3 c4 d1"
	for _, test := range []struct {
		read     protocol.Read
		expected []string
	}{
		{protocol.Read{Limit: 3}, []string{"a1 a2", "b1 b2", "c1 c2 c3", "c4 d1"}},
		{protocol.Read{Limit: 4}, []string{"a1 a2 b1 b2", "c1 c2 c3 c4", "d1"}},
		{protocol.Read{Limit: 9}, []string{keys}},
		{protocol.Read{Limit: 9, MaxSize: 1}, strings.Fields(keys)},
	} {
		if pages := listWindowPages(keys, test.read); !slices.Equal(pages, test.expected) {
			t.Errorf("Limit=%d MaxSize=%d: the pages are %q, expected %q", test.read.Limit, test.read.MaxSize, pages, test.expected)
		}
	}
}

func TestLogPageEndsAtAGapAndIsNotFoundAtOne(t *testing.T) {
	readEntries := func(fromSeqNo uint64) []protocol.Entry {
		if fromSeqNo > 3 {
			return nil
		}
		return []protocol.Entry{{Position: protocol.Position{SeqNo: fromSeqNo}, Operation: protocol.OperationCreate}}
	}
	result, isFound := ReadLog(&protocol.Read{Limit: 9, Cursor: &protocol.Cursor{AfterSeqNo: 1}}, 8, readEntries)
	if !isFound || len(result.Documents) != 2 || *result.Cursor != (protocol.Cursor{AfterSeqNo: 3}) {
		t.Fatalf("isFound=%t with %d documents and cursor %+v, expected entries 2 and 3", isFound, len(result.Documents), result.Cursor)
	}
	if _, isFound := ReadLog(&protocol.Read{Limit: 9, Cursor: result.Cursor}, 8, readEntries); isFound {
		t.Error("isFound=true for a log without the next entry")
	}
}

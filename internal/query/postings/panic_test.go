package postings

import (
	"testing"

	"syncset/internal/core/protocol"
	"syncset/internal/query/fields"
	"syncset/internal/query/plan"
)

func TestPanicInTheExtractorGivesAnOverflowPosting(t *testing.T) {
	// The extractor relies on the size of a number, which fields.NewField would check.
	defective := fields.Field{Field: &plan.Field{Type: plan.FieldType_FIELD_TYPE_LONG, Path: "weight", NullValue: []byte{1}}}
	document := &protocol.Document{Key: protocol.NewKey("P1", "s1"), IsLive: true, Source: []byte(`{"weight":null}`)}
	var posting Posting
	NewEncoder(Definitions{{ID: 1, Fields: []fields.Field{defective}}}).EncodeDocument(document, func(key, value []byte) {
		if err := posting.Decode(key, value, 1); err != nil {
			t.Error(err)
		}
	})
	if posting.Flags&FlagOverflows == 0 || !posting.FirstValues.MayContain(HashValue("any")) {
		t.Errorf("the posting is %+v, expected one that every query evaluates", posting)
	}
}

package documents

import (
	"cmp"
	"strings"

	"github.com/tidwall/gjson"

	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/jsonvalue"
	"syncset/internal/httpapi/rest"
)

// cursor is a position in the order of hits. A hit's sort values are [id], as in OpenSearch, which means
// "after every document with this id". If the next hit has the same id, they are [id, routing, index].
type cursor struct {
	id, routing, indexName string
}

func parseCursor(value gjson.Result) (cursor, error) {
	switch values, _ := jsonvalue.GetScalarTexts(value); {
	case !value.IsArray() || len(values) == 0 || values[0] == "" || len(values[0]) > protocol.MaxIDLength:
	case len(values) == 1:
		return cursor{id: values[0]}, nil
	case len(values) == 3 && values[1] != "" && len(values[1]) <= protocol.MaxRoutingLength:
		return cursor{values[0], values[1], values[2]}, nil
	}
	return cursor{}, rest.NewArgumentError("[search_after] is %s, expected the [sort] array of a hit", value.Raw)
}

func (h hit) getCursor() cursor {
	return cursor{h.document.Key.GetID(), h.document.Key.GetRouting(), h.index.Name}
}

func (c cursor) hasTieBreakers() bool {
	return c.routing != ""
}

func (c cursor) appendValues(output []byte, hasTie bool) []byte {
	if output = jsonvalue.AppendString(output, "[", c.id); hasTie {
		output = jsonvalue.AppendString(jsonvalue.AppendString(output, ",", c.routing), ",", c.indexName)
	}
	return append(output, ']')
}

// compareCursors extends the shards' (id, routing) order by the index name.
func (s *search) compareCursors(left, right cursor) int {
	order := strings.Compare(left.id, right.id)
	if order == 0 {
		order = cmp.Or(strings.Compare(left.routing, right.routing), strings.Compare(left.indexName, right.indexName))
	}
	if s.isDescending {
		return -order
	}
	return order
}

// setBound restricts read to the hits after s.after. With tie-breakers, one earlier hit may remain, which
// the caller drops.
func (s *search) setBound(read *protocol.Read) {
	switch id, lastIndex := s.after.id, len(s.after.id)-1; {
	case !s.after.hasTieBreakers():
		read.After = id
	case s.routings == nil:
		read.Keys = []protocol.Key{protocol.NewKey(s.after.routing, id)}
	// One routing value has each id once, so it suffices to include the id. These bounds are adjacent to it,
	// because no id has the byte 0xff.
	case s.isDescending:
		read.After = id + "\x00"
	case id[lastIndex] == 0:
		read.After = id[:lastIndex]
	default:
		read.After = id[:lastIndex] + string([]byte{id[lastIndex] - 1, 0xff})
	}
}

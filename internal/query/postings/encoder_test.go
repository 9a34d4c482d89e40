package postings

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"syncset/internal/core/protocol"
	"syncset/internal/query/mapping"
	"syncset/internal/testutil"
)

// encodeSource returns each posting's key after its prefix, and its value.
func encodeSource(t *testing.T, setting, source string) (definitions Definitions, lines []string) {
	t.Helper()
	mappings, err := mapping.Parse(gjson.Parse(`{"properties":{"depot":{"type":"keyword","ignore_above":5000},"time":{"type":"date"},"weight":{"type":"float"}}}`))
	testutil.RequireNoError(t, err)
	definitions, err = ParseSetting(setting, mappings)
	testutil.RequireNoError(t, err)
	document := &protocol.Document{Key: protocol.NewKey("P1", "s1"), Position: protocol.Position{Term: 2, SeqNo: 3}, Version: 4, IsLive: true, HasRouting: true, Source: []byte(source)}
	NewEncoder(definitions).EncodeDocument(document, func(key, value []byte) { lines = append(lines, fmt.Sprintf("%x %x", key[PrefixSize:], value)) })
	return definitions, lines
}

// A change of these bytes needs a higher encodingVersion, or queries would misread stored postings.
func TestStoredFormatIsUnchanged(t *testing.T) {
	definitions, lines := encodeSource(t, `["depot,time","weight"]`, `{"depot":["a\u0000","b"],"weight":-1.5}`)
	const expected = `587e1d7aef4b6d09 1e027211825d655d ["026100ff00010302733100015031 03020304" "026200010302733100015031 03020304" "024007ffffffffffff000102733100015031 01020304"]`
	if actual := fmt.Sprintf("%x %x %q", definitions[0].ID, definitions[1].ID, lines); actual != expected {
		t.Errorf("the ids and postings are\n%s, expected\n%s", actual, expected)
	}
}

// Release 0.5.0 read some dates and numbers differently, and all keywords alike.
func TestOnlyOutdatedPostingsOfVersion5AreRebuilt(t *testing.T) {
	definitions, _ := encodeSource(t, `["depot,time","weight","depot"]`, `{}`)
	if definitions.Find(0x1301b3029d7dacad) != nil || definitions.Find(0x6b679ff717624d57) != nil || definitions.Find(0x947d8bfa3eaf7d23) == nil {
		t.Errorf("the ids are %x, %x and %x, expected only the last to be that of release 0.5.0", definitions[0].ID, definitions[1].ID, definitions[2].ID)
	}
}

func TestDocumentBeyondALimitOverflowsOnlyThatDefinition(t *testing.T) {
	const overflow = "0002733100015031 09020304"
	// Only the long value is in the first field.
	filters := map[string]string{"long value": "000004040200000100000000", "many values": "0000000000000000", "extraction work": "0000000000000000"}
	manyValues := make([]string, MaxPostingCount+1)
	for i := range manyValues {
		manyValues[i] = fmt.Sprint(i)
	}
	for name, member := range map[string]string{
		"long value":      `"depot":"` + strings.Repeat("x", MaxValueSize+1) + `"`,
		"many values":     `"time":[` + strings.Join(manyValues, ",") + `]`,
		"extraction work": `"time":[` + strings.Repeat(`"x",`, 5000) + `1]`,
	} {
		_, alone := encodeSource(t, `["weight"]`, `{`+member+`,"weight":1}`)
		_, lines := encodeSource(t, `["depot,time","weight"]`, `{`+member+`,"weight":1}`)
		if len(lines) != 2 || lines[0] != overflow+filters[name] || lines[1] != alone[0] || strings.HasPrefix(alone[0], overflow) {
			t.Errorf("%s: the postings are %q, expected %q and %q", name, lines, overflow+filters[name], alone)
		}
	}
}

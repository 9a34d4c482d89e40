package compatibility

import (
	"cmp"
	cryptorand "crypto/rand"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"syncset/internal/httpapi/apitest"
	"syncset/internal/httpapi/jsonvalue"
)

// requestsPerSeed keeps a sequence shorter than the 60 s for which OpenSearch keeps tombstones.
const requestsPerSeed = 400

// TestDifferential sends the same random requests to syncset and to the OpenSearch at
// $SYNCSET_OPENSEARCH_URL, in which it creates and deletes only indices with random names.
// $SYNCSET_DIFFERENTIAL_SEEDS is the number of sequences.
func TestDifferential(t *testing.T) {
	referenceURL, seedCount := requireReference(t)
	baseURL := startCluster(t).URL
	for seed := range seedCount {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			subject, reference := apitest.NewClient(t, baseURL), apitest.NewClient(t, referenceURL)
			generator := &requestGenerator{Rand: rand.New(rand.NewPCG(seed, 0)), index: "differential-" + strings.ToLower(cryptorand.Text())}
			definition := fmt.Sprintf(`{"settings":{"number_of_shards":%d,"number_of_replicas":0},"mappings":{"enabled":false,"_routing":{"required":%t}}}`,
				1+seed%5, seed%4 == 3)
			for _, client := range []*apitest.Client{subject, reference} {
				client.RequireStatus(200, "PUT /"+generator.index, definition)
				defer client.RequireStatus(200, "DELETE /"+generator.index, "")
			}
			for i := range requestsPerSeed {
				requestLine, body := generator.generateRequest()
				if strings.Contains(requestLine, "/_search") || strings.Contains(requestLine, "/_count") {
					reference.RequireStatus(200, "POST /"+generator.index+"/_refresh", "")
				}
				actual, expected := subject.Send(requestLine, body), reference.Send(requestLine, body)
				if actual, expected := normalizeResponse(actual, requestLine), normalizeResponse(expected, requestLine); actual != expected {
					t.Fatalf("request %d: %s\n%s\nsyncset:    %s\nOpenSearch: %s", i, requestLine, body, actual, expected)
				}
				if seqNo := actual.GetField("_seq_no"); seqNo.Exists() {
					generator.lastSeqNo = seqNo.Int()
				}
			}
		})
	}
}

// normalizeResponse keeps the status, and the body's members in order, except for those that may
// differ: timing, wording, scores, uuids, a search's shard counts and the order within a source.
func normalizeResponse(response apitest.Response, requestLine string) string {
	name := ""
	if strings.Contains(requestLine, "/_source/") && response.Status == http.StatusOK {
		name = "_source"
	}
	return fmt.Sprintf("%d %s", response.Status, appendNormalized(nil, gjson.Parse(response.Body), name))
}

func appendNormalized(output []byte, value gjson.Result, name string) []byte {
	if value.Type != gjson.JSON || name == "_source" {
		canonical, _ := json.Marshal(value.Value())
		return append(output, canonical...)
	}
	output = append(output, value.Raw[0])
	for key, member := range value.ForEach {
		// Without _source, OpenSearch returns _routing or not depending on where it finds the document.
		isIgnored := slices.Contains([]string{"took", "reason", "caused_by", "index_uuid", "_score", "max_score"}, key.Str) ||
			member.Get("skipped").Exists() || (key.Str == "_routing" && !value.Get("_source").Exists())
		if !isIgnored {
			output = appendNormalized(append(jsonvalue.AppendSeparator(output), key.Str+":"...), member, key.Str)
		}
	}
	return append(output, value.Raw[0]+2) // ']' follows '[', and '}' follows '{', by two code points.
}

type requestGenerator struct {
	*rand.Rand
	index     string
	key       documentKey
	lastSeqNo int64
}

type documentKey struct{ id, routing string }

// Each id has one routing value, because OpenSearch identifies a document by its id within a shard.
var documentKeys = []documentKey{
	{"1", ""}, {"2", ""}, {"a/b", "P1"}, {"a b+c%", "P1"}, {"s3", "P1"}, {"包裹", "P 2+/"}, {"s5", "P 2+/"}, {"s6", "📦"}, {"é", ""},
}

func (g *requestGenerator) pickText(choices ...string) string {
	return choices[g.IntN(len(choices))]
}

// pickKey often repeats the previous key, so that conditions on its last _seq_no can succeed.
func (g *requestGenerator) pickKey() documentKey {
	if g.key.id == "" || g.IntN(2) == 0 {
		g.key = documentKeys[g.IntN(len(documentKeys))]
	}
	return g.key
}

func (g *requestGenerator) generateObject(depth int) string {
	var members []string
	for _, name := range []string{"a", "b", "ab"} {
		value := g.pickText(`1`, `2.5`, `"x"`, `null`, `true`, `[]`, `[1,"y"]`, `[{"a":1,"b":2},{"b":3}]`)
		if depth > 0 && g.IntN(3) == 0 {
			value = g.generateObject(depth - 1)
		}
		if g.IntN(2) == 0 {
			members = append(members, `"`+name+`":`+value)
		}
	}
	return "{" + strings.Join(members, ",") + "}"
}

func (g *requestGenerator) generateUpdate() string {
	return `{"doc":` + g.generateObject(2) + g.pickText("", "", `,"doc_as_upsert":true`, `,"upsert":`+g.generateObject(1)) +
		g.pickText("", "", `,"detect_noop":false`, `,"_source":true`) + "}"
}

// generateOptions returns a query string for key. It has a write condition with probability
// 1/rarity, which is sometimes incomplete.
func (g *requestGenerator) generateOptions(key documentKey, rarity int) url.Values {
	options := url.Values{}
	if key.routing != "" {
		options.Set("routing", key.routing)
	}
	if rarity == 0 || g.IntN(rarity) != 0 {
		return options
	}
	names := strings.Fields(g.pickText("version version_type", "version version_type", "if_seq_no if_primary_term", "if_seq_no if_primary_term",
		g.pickText("version", "version_type", "if_seq_no", "if_primary_term", "version version_type if_seq_no if_primary_term")))
	for _, name := range names {
		options.Set(name, map[string]string{
			"version": strconv.Itoa(g.IntN(40)), "version_type": g.pickText("external", "external_gte"),
			"if_seq_no": strconv.FormatInt(g.lastSeqNo, 10), "if_primary_term": g.pickText("1", "1", "1", "2"),
		}[name])
	}
	return options
}

func (g *requestGenerator) generateSourceParameters() string {
	return g.pickText("", "", "", "&_source=false", "&_source=a", "&_source_includes=a*", "&_source_excludes=*.b", "&_source_includes=*.a,b&_source_excludes=b.b")
}

func formatMetadata(key documentKey, options url.Values) string {
	metadata := map[string]string{"_id": key.id}
	for name := range options {
		metadata[name] = options.Get(name)
	}
	encoded, _ := json.Marshal(metadata)
	return string(encoded)
}

func (g *requestGenerator) generateRequest() (requestLine, body string) {
	key := g.pickKey()
	formatLine := func(method, endpoint string, rarity int) string {
		return fmt.Sprintf("%s /%s/%s/%s?%s", method, g.index, endpoint, url.PathEscape(key.id), g.generateOptions(key, rarity).Encode())
	}
	refresh := g.pickText("", "", "", "&refresh=true")
	switch g.IntN(10) {
	case 0, 1:
		return formatLine("PUT", "_doc", 2) + refresh, g.generateObject(2)
	case 2:
		return formatLine("PUT", "_create", 6), g.generateObject(2)
	case 3:
		return formatLine("DELETE", "_doc", 2) + refresh, ""
	case 4, 5:
		return formatLine("POST", "_update", 4) + g.generateSourceParameters(), g.generateUpdate()
	case 6:
		return formatLine(g.pickText("GET", "GET", "HEAD"), g.pickText("_doc", "_doc", "_source"), 0) + g.generateSourceParameters(), ""
	case 7:
		for range 1 + g.IntN(6) {
			action, key := g.pickText("index", "create", "update", "delete"), g.pickKey()
			body += `{"` + action + `":` + formatMetadata(key, g.generateOptions(key, 8)) + "}\n"
			body += map[string]string{"index": g.generateObject(2) + "\n", "create": g.generateObject(1) + "\n", "update": g.generateUpdate() + "\n"}[action]
		}
		return "POST /" + g.index + "/_bulk", body
	case 8:
		other := g.pickKey()
		return "POST /" + g.index + "/_mget?" + g.generateSourceParameters(), fmt.Sprintf(`{"docs":[%s,%s,{"_index":"%s-missing","_id":"1"}]}`,
			formatMetadata(key, g.generateOptions(key, 0)), formatMetadata(other, g.generateOptions(other, 0)), g.index)
	default:
		return g.generateSearch(key)
	}
}

func (g *requestGenerator) generateSearch(key documentKey) (requestLine, body string) {
	query := g.pickText(`{"match_all":{}}`, fmt.Sprintf(`{"term":{"_routing":%q}}`, cmp.Or(key.routing, key.id)),
		fmt.Sprintf(`{"ids":{"values":[%q,"2","absent"]}}`, key.id), `{"bool":{"filter":{"terms":{"_routing":["P1","📦"]}}}}`)
	parameters := g.pickText("", g.generateOptions(key, 0).Encode())
	if g.IntN(4) == 0 {
		return "POST /" + g.index + "/_count?" + parameters, `{"query":` + query + "}"
	}
	return "POST /" + g.index + "*/_search?" + parameters + g.generateSourceParameters(),
		fmt.Sprintf(`{"query":%s,"size":%d,"sort":{"_id":%q}%s%s}`, query, g.IntN(6), g.pickText("asc", "desc"),
			g.pickText("", `,"from":1`, fmt.Sprintf(`,"search_after":[%q]`, key.id)), g.pickText("", `,"seq_no_primary_term":true,"version":true`))
}

package compatibility

import (
	cryptorand "crypto/rand"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"syncset/internal/httpapi/apitest"
)

const (
	aliasRequestsPerSeed = 250
	// mustExist is only in a request's last action. With two invalid actions, the servers can report different ones.
	mustExist = `,"must_exist":true`
)

// TestDifferentialAliases sends random changes of indices, aliases and write blocks, and requests through them, to both
// servers. It uses $SYNCSET_OPENSEARCH_URL and $SYNCSET_DIFFERENTIAL_SEEDS as TestDifferential does.
func TestDifferentialAliases(t *testing.T) {
	referenceURL, seedCount := requireReference(t)
	baseURL := startCluster(t).URL
	for seed := range seedCount {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			subject, reference := apitest.NewClient(t, baseURL), apitest.NewClient(t, referenceURL)
			g := aliasGenerator{rand.New(rand.NewPCG(seed, 2)), "differential-" + strings.ToLower(cryptorand.Text()) + "-"}
			for _, client := range []*apitest.Client{subject, reference} {
				client.RequireStatus(200, "PUT /_index_template/"+g.prefix, `{"index_patterns":["`+g.prefix+`*"],"template":{"settings":{"number_of_shards":1,"number_of_replicas":0}}}`)
				defer client.RequireStatus(200, "DELETE /_index_template/"+g.prefix, "")
				defer client.RequireStatus(200, "DELETE /"+g.prefix+strings.Join(slices.Concat(indexSuffixes, aliasSuffixes), ","+g.prefix)+"?ignore_unavailable=true", "")
			}
			for i := 0; i < aliasRequestsPerSeed && !t.Failed(); i++ {
				requestLine, body := g.generateRequest()
				for _, request := range [][2]string{{requestLine, body}, {"GET /" + g.prefix + "*/_alias", ""}} {
					actual, expected := normalizeAliasResponse(subject.Send(request[0], request[1])), normalizeAliasResponse(reference.Send(request[0], request[1]))
					if actual != expected {
						t.Error(strings.ReplaceAll(fmt.Sprintf("%s after %s\n%s\nsyncset:    %s\nOpenSearch: %s", request[0], requestLine, body, actual, expected), g.prefix, ""))
					}
				}
			}
		})
	}
}

// normalizeAliasResponse keeps the status, and the error's type or the body without positions and times.
func normalizeAliasResponse(response apitest.Response) string {
	if errorType := response.GetField("error.type").Str; errorType == "illegal_state_exception" {
		return errorType // OpenSearch gives this refusal the status 500, which here means an unknown outcome.
	} else if errorType != "" {
		return fmt.Sprint(response.Status, " ", errorType)
	}
	var body any
	_ = json.Unmarshal([]byte(response.Body), &body) // The body of a HEAD is empty.
	normalized, _ := json.Marshal(removeVolatileMembers(body))
	return fmt.Sprint(response.Status, " ", string(normalized))
}

func removeVolatileMembers(value any) any {
	switch value := value.(type) {
	case []any:
		for _, element := range value {
			removeVolatileMembers(element)
		}
	case map[string]any:
		// The "indices" and "shards_acknowledged" of OpenSearch omit an index that was already blocked.
		for _, name := range []string{"indices", "shards_acknowledged", "took", "_seq_no", "_primary_term", "_shards", "reason", "root_cause", "forced_refresh"} {
			delete(value, name)
		}
		if failure, isObject := value["error"].(map[string]any); isObject {
			value["error"] = failure["type"]
		}
		for _, member := range value {
			removeVolatileMembers(member)
		}
	}
	return value
}

var (
	indexSuffixes = []string{"i1", "i2", "i3"}
	aliasSuffixes = []string{"a1", "a2"}
)

type aliasGenerator struct {
	*rand.Rand
	prefix string
}

func (g aliasGenerator) pickText(texts ...string) string {
	return texts[g.IntN(len(texts))]
}

func (g aliasGenerator) pickIndex() string {
	return g.prefix + g.pickText(indexSuffixes...)
}

func (g aliasGenerator) pickAlias() string {
	return g.prefix + g.pickText(aliasSuffixes...)
}

// pickName returns an alias's name three times in four.
func (g aliasGenerator) pickName() string {
	return g.pickText(g.pickAlias(), g.pickAlias(), g.pickAlias(), g.pickIndex())
}

func (g aliasGenerator) generateAction() string {
	index := g.pickText(g.pickIndex(), g.pickIndex(), g.prefix+"i*")
	if g.IntN(2) == 0 {
		return fmt.Sprintf(`{"add":{"index":%q,"alias":%q%s}}`, index, g.pickAlias(), g.pickText("", "", `,"is_write_index":true`, `,"is_write_index":false`))
	}
	alias, option := g.pickText(g.pickAlias(), g.prefix+"a*"), g.pickText("", "", mustExist, `,"must_exist":false`)
	if strings.Contains(index+alias, "*") && strings.Contains(option, "false") {
		option = "" // OpenSearch would then remove nothing, unless each index has an alias of exactly that name.
	}
	return fmt.Sprintf(`{"remove":{"index":%q,"alias":%q%s}}`, index, alias, option)
}

func (g aliasGenerator) generateRequest() (requestLine, body string) {
	name, options := g.pickName(), g.pickText("", "", `"is_write_index":true`, `"is_write_index":false`)
	requests := [][2]string{
		{"PUT /" + g.pickIndex(), ""},
		{"PUT /" + g.pickIndex(), fmt.Sprintf(`{"aliases":{%q:{%s}}}`, g.pickAlias(), options)},
		{"DELETE /" + name, ""},
		{"PUT /" + g.pickIndex() + "/_alias/" + name, "{" + options + "}"},
		{"DELETE /" + g.pickIndex() + "/_alias/" + g.pickAlias(), ""},
		{"POST /_aliases", `{"actions":[` + g.generateAction() + `]}`},
		{"POST /_aliases", `{"actions":[` + strings.ReplaceAll(g.generateAction(), mustExist, "") + "," + g.generateAction() + `]}`},
		{"POST /_aliases", fmt.Sprintf(`{"actions":[{"add":{"index":%q,"alias":%q}},{"remove_index":{"index":%[2]q}}]}`, g.pickIndex(), g.pickAlias())},
		{g.pickText("GET", "HEAD") + " /_alias/" + g.pickText(name, g.prefix+"a*", name+","+g.pickAlias()), ""},
		{"GET /" + name + "/_alias" + g.pickText("", "/"+g.pickAlias()), ""},
		{"GET /_cat/aliases/" + g.prefix + "*?format=json&s=alias,index", ""},
		{"HEAD /" + name, ""},
		{"PUT /" + name + "/_block/write", ""},
		{"PUT /" + g.pickText(name, g.prefix+"*") + "/_settings?allow_no_indices=true", `{"index.blocks.write":false}`},
		{"PUT /" + name + "/_doc/1?refresh=true&require_alias=" + g.pickText("true", "true", "false"), "{}"},
		{"POST /" + name + "/_bulk?refresh=true&require_alias=true", `{"index":{"_id":"2"}}` + "\n{}\n"},
		{"DELETE /" + name + "/_doc/1?refresh=true", ""},
		{"GET /" + name + "/_doc/1", ""},
		{"POST /" + name + "/_mget", `{"ids":["1","2"]}`},
		{"GET /" + g.pickText(name, g.prefix+"a*", name+","+g.pickName()) + "/_count", ""},
	}
	request := requests[g.IntN(len(requests))]
	return request[0], request[1]
}

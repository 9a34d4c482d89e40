package monitoring

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"maps"
	"net"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/catalog"
	"syncset/internal/httpapi/diagnostics"
	"syncset/internal/httpapi/rest"
)

func (h *handlers) handleInfo(call *rest.Call) error {
	type version struct {
		Distribution             string `json:"distribution"`
		Number                   string `json:"number"`
		BuildType                string `json:"build_type"`
		BuildSnapshot            bool   `json:"build_snapshot"`
		MinimumWireCompatibility string `json:"minimum_wire_compatibility_version"`
	}
	state := h.catalog.GetState()
	return call.WriteJSON(struct {
		Name        string  `json:"name"`
		ClusterName string  `json:"cluster_name"`
		ClusterUUID string  `json:"cluster_uuid"`
		Version     version `json:"version"`
		Tagline     string  `json:"tagline"`
	}{
		h.catalog.GetLocalNode().GetName(), clusterName, state.ClusterID,
		version{"opensearch", CompatibleVersion, "syncset", false, CompatibleVersion},
		"syncset: a document store that serves the OpenSearch document API",
	})
}

// handleOptions answers HAProxy's default health check, which has no credentials. It is the readiness probe.
func (h *handlers) handleOptions(call *rest.Call) error {
	call.ContentType = "text/plain"
	call.HTTP.Response.Header.Set("Allow", "GET,HEAD,OPTIONS")
	return diagnostics.CheckReadiness(h.catalog.Backend)
}

// getLiveNodes returns the live nodes by name.
func getLiveNodes(state *cluster.State) []*protocol.Node {
	nodes := slices.DeleteFunc(slices.Collect(maps.Values(state.Nodes)), func(node *protocol.Node) bool { return !node.IsAlive || node.IsReplaced })
	slices.SortFunc(nodes, func(left, right *protocol.Node) int { return strings.Compare(left.Name, right.Name) })
	return nodes
}

// formatNodeID hashes a gateway's id, because another gateway that knew it could connect under it.
func formatNodeID(id protocol.NodeID) string {
	if protocol.IsGateway(id) {
		hash := sha256.Sum256(strconv.AppendUint(nil, id, 16))
		return hex.EncodeToString(hash[:8])
	}
	return strconv.FormatUint(id, 16)
}

func getNodeHost(node *protocol.Node) string {
	host, _, _ := net.SplitHostPort(node.GetTransportAddress())
	return host
}

func getHTTPAddress(node *protocol.Node) string {
	parsed, err := url.Parse(node.HttpUrl)
	if err != nil {
		return ""
	}
	return parsed.Host
}

// nodeMetrics are the sections that a client may request. Every response has the same ones.
var nodeMetrics = []string{"_all", "http", "transport", "os", "process", "settings", "jvm", "thread_pool", "plugins", "ingest"}

func isMetricList(list string) bool {
	return !slices.ContainsFunc(rest.SplitList(list), func(metric string) bool { return !slices.Contains(nodeMetrics, metric) })
}

// listDiscoverableNodes returns only the gateway itself on a gateway, under the address that the client has used.
// A client that switched to the nodes would again wait for a silent one. It omits drained nodes, which are about to exit.
func (h *handlers) listDiscoverableNodes(call *rest.Call) []*protocol.Node {
	local := h.catalog.GetLocalNode()
	if !protocol.IsGateway(local.GetId()) {
		state := h.catalog.GetState()
		nodes := slices.DeleteFunc(getLiveNodes(state), func(node *protocol.Node) bool { return state.IsNodeDrained(node.Id) })
		if own := state.Nodes[local.GetId()]; len(nodes) == 0 && own != nil {
			return []*protocol.Node{own} // With an empty list, a client would have no address at which to ask again.
		}
		return nodes
	}
	address := cmp.Or(string(call.HTTP.Host()), getHTTPAddress(local))
	if _, _, err := net.SplitHostPort(address); err != nil {
		address += map[bool]string{false: ":80", true: ":443"}[call.HTTP.IsTLS()]
	}
	return []*protocol.Node{{Id: local.Id, Name: local.Name, TransportAddress: address, HttpUrl: "//" + address}}
}

// handleNodesInfo serves the node discovery of clients.
func (h *handlers) handleNodesInfo(call *rest.Call) error {
	selectors, metrics := call.GetVariable("first"), call.GetVariable("metrics")
	if metrics == "" && isMetricList(selectors) {
		selectors = "_all"
	}
	if !isMetricList(metrics) || slices.Contains([]string{"stats", "usage", "hot_threads"}, selectors) {
		return rest.NewUnsupportedError("[_nodes/%s]", strings.TrimSuffix(selectors+"/"+metrics, "/"))
	}
	for _, selector := range rest.SplitList(selectors) {
		if strings.Contains(selector, ":") || selector == "_master" || selector == "_cluster_manager" {
			return rest.NewUnsupportedError("node selector [%s]", selector)
		}
	}
	nodes := map[string]any{}
	for _, node := range h.listDiscoverableNodes(call) {
		isSelected := slices.ContainsFunc(rest.SplitList(selectors), func(selector string) bool {
			return selector == "_all" || (selector == "_local" && node.Id == h.catalog.GetNodeID()) ||
				selector == formatNodeID(node.Id) || catalog.MatchPattern(selector, node.Name) || catalog.MatchPattern(selector, getNodeHost(node))
		})
		if isSelected {
			nodes[formatNodeID(node.Id)] = map[string]any{
				"name": node.Name, "transport_address": node.TransportAddress, "host": getNodeHost(node), "ip": getNodeHost(node),
				"version": CompatibleVersion, "roles": []string{"data", "ingest"}, "attributes": map[string]string{"rack": node.Rack},
				"http": map[string]any{
					"bound_address": []string{getHTTPAddress(node)}, "publish_address": getHTTPAddress(node),
					"max_content_length_in_bytes": rest.MaxBulkBodySize,
				},
			}
		}
	}
	return call.WriteJSON(map[string]any{
		"_nodes": map[string]int{"total": len(nodes), "successful": len(nodes), "failed": 0}, "cluster_name": clusterName, "nodes": nodes,
	})
}

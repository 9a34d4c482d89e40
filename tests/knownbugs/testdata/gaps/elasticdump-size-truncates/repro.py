"""A scroll page of elasticdump ends after 256 MiB, and that client counts it as full toward its --size.

--control: the page has 240 MiB.
"""
import http.client, json, os, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
from cluster import HTTP_PORT, Cluster, log_line, run_repro


def run_scenario(is_control):
    page_size = 60 if is_control else 70
    with Cluster(node_count=1) as cluster:
        cluster.start_cluster()
        cluster.create_index("scans", replica_count=0)
        for index in range(70):
            cluster.require_success("PUT", f"/scans/_doc/{index}?timeout=60s", {"padding": "x" * (4 << 20)})
        connection = http.client.HTTPConnection(cluster.nodes[0].host, HTTP_PORT, timeout=120)
        connection.request("GET", f"/scans/_search?scroll=1m&size={page_size}", headers={"User-Agent": "elasticdump"})
        hit_count = len(json.load(connection.getresponse())["hits"]["hits"])
        log_line(f"hit_count={hit_count}, expected {page_size}")
        return hit_count < page_size


run_repro(run_scenario)

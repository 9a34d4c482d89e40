"""A scroll over 1,000 random routing values returns an id that exceeds the limit of the request line, so the second page gets 431.

--control: the id is sent in the request body.
"""
import os, sys, urllib.parse, uuid
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
from cluster import Cluster, HarnessError, log_line, run_repro


def run_scenario(is_control):
    with Cluster(node_count=1) as cluster:
        cluster.start_cluster()
        cluster.create_index("scans", shard_count=3, replica_count=0)
        routing_values = [str(uuid.uuid4()) for _ in range(1000)]
        cluster.require_success("POST", "/scans/_bulk", "".join(f'{{"index":{{"routing":"{routing}"}}}}\n{{}}\n' for routing in routing_values))
        scroll_id = cluster.require_success("POST", "/scans/_search?scroll=1m", {"size": 10, "query": {"terms": {"_routing": routing_values}}})["_scroll_id"]
        if is_control:
            status, response = cluster.send_request("POST", "/_search/scroll", {"scroll": "1m", "scroll_id": scroll_id})
        else:
            status, response = cluster.send_request("GET", f"/_search/scroll/{urllib.parse.quote(scroll_id, safe='')}?scroll=1m")
        log_line(f"scroll_id_length={len(scroll_id)} status={status}, expected 200")
        if status not in (200, 431):
            raise HarnessError(f"the second page has status={status}, expected 200 or 431: {response}")
        return status == 431


run_repro(run_scenario)

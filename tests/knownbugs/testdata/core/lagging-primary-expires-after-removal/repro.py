"""A primary that receives its states late logs an expiry after the removal of the retention was acknowledged.

--control leaves the primary connected to the controllers. --replicas uses three copies on five nodes, and isolates all three.
"""
import os, sys, time
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
from cluster import Cluster, build_rule, run_repro, wait_until


def require_success(process, method, path, body=None):
    status, response = process.send_request(method, path, body, 60)
    assert status in (200, 201), f"{method} {path} returned status={status}: {response}"
    return response


def write_documents(process, index, count):
    lines = [line for number in range(count) for line in ({"index": {"_id": str(number)}}, {"number": number})]
    assert not require_success(process, "POST", f"/{index}/_bulk", lines)["errors"]


def reproduce(is_control):
    has_replicas = "--replicas" in sys.argv
    with Cluster(node_count=5 if has_replicas else 3) as cluster:
        cluster.create_index("scans", number_of_shards=1, number_of_replicas=2 * has_replicas, retention="10s")
        write_documents(cluster, "scans", 100)
        count_documents = lambda: sum(row.get("found", False) for row in require_success(cluster, "POST", "/scans/_mget", {"ids": list(map(str, range(100)))})["docs"])
        isolated = [cluster.processes[row["node"]] for row in cluster.list_copies("scans")]
        others = cluster.controllers + [node for node in cluster.nodes if node not in isolated]
        time.sleep(9.5)
        if not is_control:
            cluster.set_firewall_rules([build_rule(isolated, others), build_rule(others, isolated)])
        time.sleep(2.5)
        response = cluster.send_request("PUT", "/scans/_settings?timeout=5s", {"index.retention": None})
        time.sleep(1)
        count_after_change = count_documents()
        cluster.set_firewall_rules([])
        time.sleep(8)
        wait_until(cluster.is_green, 60, "green health")
        final_count = count_documents()
        print(f"response={response} count_after_change={count_after_change} final_count={final_count}")
        return response == (200, {"acknowledged": True}) and final_count < count_after_change


run_repro(reproduce)

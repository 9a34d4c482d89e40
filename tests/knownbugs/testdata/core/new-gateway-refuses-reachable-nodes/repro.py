"""The nodes cannot reach the controllers, the leader changes, and a gateway restarts. It reports ready but serves no document.

--control omits the leader change. --one-node isolates only the primary of an index without replicas.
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
    with Cluster(gateway_count=2) as cluster:
        is_one_node = "--one-node" in sys.argv
        cluster.create_index("scans", number_of_shards=1, number_of_replicas=0 if is_one_node else 2)
        nodes = [cluster.get_primary("scans")] if is_one_node else cluster.nodes
        write_documents(cluster, "scans", 30)
        old_gateway, new_gateway = cluster.gateways
        leader = cluster.get_leader()
        cluster.set_firewall_rules([build_rule(nodes, cluster.controllers), build_rule(cluster.controllers, nodes)])
        if not is_control:
            leader.stop()
            leader.start()
        time.sleep(3)
        new_gateway.stop()
        new_gateway.start()
        wait_until(lambda: new_gateway.send_request("GET", "/_syncset/ready")[0] == 200, 20, "readiness")

        def get_statuses(process):
            responses = [process.send_request("GET", "/_syncset/ready"), process.send_request("GET", "/scans/_doc/1?timeout=2s"), process.send_request("PUT", "/scans/_doc/2?timeout=2s", {})]
            print(time.strftime("%T"), process.name, "ready, read, write:", [(status, str(body.get("error", ""))[:130]) for status, body in responses])
            return [status for status, _ in responses]

        for _ in range(4):
            time.sleep(4)
            old_statuses, new_statuses = get_statuses(old_gateway), get_statuses(new_gateway)
        cluster.set_firewall_rules([])
        start_time = time.time()
        wait_until(lambda: new_gateway.send_request("GET", "/scans/_count?timeout=1s")[0] == 200, 40, "recovery")
        print(f"recovered {time.time() - start_time:.1f} s after the partition")
        assert old_statuses[1:] == [200, 200], old_statuses
        return new_statuses[1:] != [200, 200]


run_repro(reproduce)

"""One export through a gateway with a 100 Mbit/s link fills that link with repeated replies, and fails (G1, G12).

--control exports over a link of the same rate directly from a node. RATE, NODE_COUNT, RETRY_TIMEOUT and EXPORT_COUNT select variants. Needs tc (htb, u32).
"""

import collections
import os
import re
import subprocess
import sys
import time

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
from cluster import BINARY, HTTP_PORT, IS_CONTROL, Cluster, require_success, run_reproduction, send_request

RATE, EXPORT_COUNT = os.environ.get("RATE", "100mbit"), int(os.environ.get("EXPORT_COUNT", "1"))


def limit_link_rate(cluster):
    """Limits only the direction from the cluster to the application host. No packet is dropped."""
    selector = f"match ip src {cluster.subnet}.0/27 match ip dst {cluster.get_ip('g1')}"
    if IS_CONTROL:
        selector = f"match ip src {cluster.get_ip('n1')} match ip sport {HTTP_PORT} 0xffff"
    for command in ["ip link set lo mtu 1500", "tc qdisc add dev lo root handle 1: htb",
                    f"tc class add dev lo parent 1: classid 1:1 htb rate {RATE} burst 256k cburst 256k quantum 1500",
                    f"tc filter add dev lo parent 1: protocol ip u32 {selector} flowid 1:1"]:
        subprocess.run(command.split(), check=True)


def reproduce():
    with Cluster(node_count=int(os.environ.get("NODE_COUNT", "3")), gateway_count=1) as cluster:
        cluster.create_index("scans", number_of_shards=8)
        for batch_number in range(16):
            lines = [line for i in range(2500) for line in ({"create": {"_id": f"s{batch_number}-{i}"}}, {"signature": os.urandom(750).hex()})]
            require_success(cluster.get_address("n1"), "POST", "/scans/_bulk?timeout=50s", lines)
        limit_link_rate(cluster)
        target = "n1" if IS_CONTROL else "g1"
        arguments = [BINARY, "export", "--index", "scans", "--url", cluster.get_url(target), "--retry-timeout", os.environ.get("RETRY_TIMEOUT", "30s"), "-o", os.devnull]
        start_time, write_statuses, max_latency = time.monotonic(), collections.Counter(), 0
        exports = [cluster.spawn_process(f"export{i}", arguments) for i in range(EXPORT_COUNT)]
        while any(export.poll() is None for export in exports) and time.monotonic() - start_time < 200:
            write_time = time.monotonic()
            write_statuses[send_request(cluster.get_address(target), "POST", "/scans/_doc", {"event": "sorted"})[0]] += 1
            max_latency = max(max_latency, time.monotonic() - write_time)
            time.sleep(0.1)
        statistics = subprocess.run("tc -s class show dev lo".split(), check=True, capture_output=True, text=True).stdout
        sent_megabytes, data_megabytes = int(re.search(r"Sent (\d+)", statistics)[1]) // 10**6, 62 * EXPORT_COUNT
        exit_statuses = [export.poll() for export in exports]
        print(cluster.read_log("export0").strip())
        print(f"rate={RATE}, {exit_statuses=}, seconds={time.monotonic() - start_time:.0f}, {data_megabytes=}, {sent_megabytes=},",
              f"write_statuses={dict(write_statuses)}, {max_latency=:.1f}")
        return any(status != 0 for status in exit_statuses) or sent_megabytes > 3 * data_megabytes


if __name__ == "__main__":
    run_reproduction(reproduce)

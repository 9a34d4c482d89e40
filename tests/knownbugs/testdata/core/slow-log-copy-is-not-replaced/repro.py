#!/usr/bin/env python3
"""A log copy on a very slow disk must be replaced, because a healthy spare node is in its rack (V8). With --control, the slow member is a complete copy."""
import os, sys
sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
import time
from cluster import Cluster, ShardWriters, load_documents, run_repro, wait_until

SYNC_DELAY_MS, SETTLING_TIME, MEASUREMENT_TIME = 200, 15, 5


def reproduce(is_control):
    with Cluster(node_count=9, controller_count=6, flags={"node": ["--recovery-rate", "64KiB"]}) as cluster:
        gateway = cluster.gateways[0]
        cluster.create_index("scans", number_of_shards=1)
        cluster.create_index("other", number_of_shards=9)  # Its writes give the leader a baseline latency.
        load_documents(gateway, "scans", 16)
        # Without the logs, a rebuild is a table transfer, which lasts minutes at that rate, as a large shard's does at any rate.
        cluster.nodes[0].require_success("POST", "/scans/_forcemerge?timeout=60s")
        writers, other_writers = ShardWriters(gateway, "scans", 1), ShardWriters(gateway, "other", 9)
        time.sleep(3)
        _, first_replica, slow_node = cluster.list_members("scans")
        for process in cluster.list_zone(first_replica.rack):
            process.stop_process()
        time.sleep(3)
        if not is_control:
            slow_node.stop_process()
            time.sleep(3)
            (slow_node,) = wait_until(lambda: cluster.list_log_copy_nodes("scans"), 10, "a log copy")
        spare_names = [node.name for node in cluster.nodes if node.child and node.rack == slow_node.rack and node != slow_node]
        print(f"each sync of {slow_node.name} now takes {SYNC_DELAY_MS} ms; healthy spare nodes in its rack: {spare_names}")
        cluster.delay_syncs(slow_node, SYNC_DELAY_MS)
        time.sleep(SETTLING_TIME)
        start_time = time.monotonic()
        time.sleep(MEASUREMENT_TIME)
        writers.stop_writing()
        other_writers.stop_writing()
        latencies = sorted(result[2] - result[1] for result in writers.results if result[1] > start_time)
        median_ms = round(1000 * latencies[len(latencies) // 2])
        print(cluster.run_command("status")[1].split("* Controller")[0])
        print(f"after {SETTLING_TIME}s: log copies on {[node.name for node in cluster.list_log_copy_nodes('scans')]}, median write latency {median_ms} ms, expected below {SYNC_DELAY_MS // 2} ms")
        return median_ms >= SYNC_DELAY_MS // 2


run_repro(reproduce)

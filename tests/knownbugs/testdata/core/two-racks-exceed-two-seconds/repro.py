#!/usr/bin/env python3
"""A shard that loses two of its three nodes must write again within 2 s (G14). With --control, only that shard's two nodes fail, not their racks."""
import os, sys
sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
import signal, time
from cluster import Cluster, ShardWriters, run_repro

MAX_STALL = 2.0


def reproduce(is_control):
    with Cluster(node_count=6, controller_count=3) as cluster:
        cluster.create_index("scans", number_of_shards=1)
        writers = ShardWriters(cluster.gateways[0], "scans", 1, interval=0.005)
        time.sleep(3)
        _, *failed_nodes = cluster.list_members("scans")
        if not is_control:
            failed_nodes = [node for node in cluster.nodes if node.rack in {replica.rack for replica in failed_nodes}]
        start_time = time.monotonic()
        for node in failed_nodes:
            node.send_signal(signal.SIGKILL)
        time.sleep(6)
        stall = writers.measure_stalls(start_time)[0]
        writers.stop_writing()
        print(f"killed {[node.name for node in failed_nodes]}; the primary, a spare node and all controllers run; stall={stall}s, expected at most {MAX_STALL}s")
        return stall > MAX_STALL


run_repro(reproduce)

"""While a rack is down, writes keep waiting for a node with slow syncs, although its rack has two other nodes.

--control: no rack is down.
"""
import os, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
from cluster import log_line, run_repro
from slow_disk import create_cluster, delay_syncs, measure_writes

SYNC_DELAY_SECONDS = 0.2  # A disk with syncs above --failure-timeout counts as stalled, and gets log copies.


def run_scenario(is_control: bool) -> bool:
    with create_cluster() as cluster:
        cluster.start_cluster()
        cluster.create_index("scans", shard_count=18)
        for node in [] if is_control else cluster.nodes[2::3]:
            node.kill_process()
        measure_writes(cluster.nodes[1], 6)
        delay_syncs(cluster.nodes[0], SYNC_DELAY_SECONDS)
        measure_writes(cluster.nodes[1], 15)
        latencies = measure_writes(cluster.nodes[1], 10)
        delayed_count = sum(latency >= SYNC_DELAY_SECONDS for latency in latencies)
        log_line(f"{delayed_count} of {len(latencies)} writes took {SYNC_DELAY_SECONDS} s or more, from 15 s after the start of the delay")
        return delayed_count > len(latencies) / 10


run_repro(run_scenario)

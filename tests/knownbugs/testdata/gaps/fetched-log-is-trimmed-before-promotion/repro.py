"""A shard with a log copy loses its primary. One returning copy fetches 32 MB from the log copy, and is promoted.
The other returning copy then needs a snapshot, although it has the entry at log_start.

--control: the log copy has only 32 KB.
"""
import os, sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
from cluster import Cluster, HarnessError, log_line, poll_until, run_repro

NODE_FLAGS = ["--recovery-rate=64KiB", "--log-segment-size=64KiB", "--log-retention-size=128KiB"]  # A snapshot takes minutes.


def list_started_nodes(cluster):
    status, rows = cluster.send_request("GET", "/_cat/shards/scans?format=json")
    return [cluster.find_process(row["node"]) for row in rows if row["state"] == "STARTED"] if status == 200 else []


def run_scenario(is_control):
    with Cluster(node_count=5, node_flags=NODE_FLAGS) as cluster:
        cluster.start_cluster()
        cluster.create_index("scans")
        cluster.write_documents("scans", range(200), 64 << 10, 10)
        cluster.require_success("POST", "/scans/_forcemerge")  # It erases the log, so a rebuild needs a snapshot.
        primary = cluster.find_primary("scans")
        first, second = [node for node in list_started_nodes(cluster) if node is not primary]
        first.kill_process()
        second.kill_process()
        cluster.write_documents("scans", range(200, 300), 320 if is_control else 320 << 10, 1)
        primary.kill_process()
        first.start_process()
        if not poll_until(lambda: first in list_started_nodes(cluster), 30):
            raise HarnessError(f"the copy on node={first.name} is not promoted after 30 s")
        second.start_process()
        has_caught_up = bool(poll_until(lambda: second in list_started_nodes(cluster), 20))
        log_line(f"has_caught_up={has_caught_up} after 20 s, expected True")
        return not has_caught_up


run_repro(run_scenario)

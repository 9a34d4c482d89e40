"""The full disk of one replica makes its shard refuse writes until --rebuild-delay, although two copies and a spare node have free space.

--control: the replica's node is killed instead.
"""
import os, sys, time
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
from cluster import Cluster, log_line, poll_until, run_repro

REBUILD_DELAY = 15


def run_scenario(is_control):
    with Cluster(node_count=4, controller_flags=["--rebuild-delay", f"{REBUILD_DELAY}s"]) as cluster:
        for node in cluster.nodes:
            cluster.mount_tmpfs(node.directory, "300m")
        cluster.start_cluster()
        cluster.create_index("scans")
        cluster.write_documents("scans", range(100))
        primary = cluster.find_primary("scans")
        replica = cluster.find_process(next(row["node"] for row in cluster.require_success("GET", "/_cat/shards/scans?format=json") if row["prirep"] == "r"))
        if is_control:
            replica.kill_process()
        else:
            replica.fill_disk()
        start_time, statuses = time.monotonic(), []
        time.sleep(3)  # The node measures its free space periodically.
        primary.send_request("POST", "/scans/_doc?timeout=500ms", {})  # An idle shard still accepts its first write.

        def is_write_accepted():
            statuses.append(primary.send_request("POST", "/scans/_doc?timeout=500ms", {})[0])
            return statuses[-1] == 201

        poll_until(is_write_accepted, REBUILD_DELAY + 20, 0.5)
        elapsed_seconds = time.monotonic() - start_time
        log_line(f"refused_count={statuses.count(429)} last_status={statuses[-1]} elapsed_seconds={elapsed_seconds:.1f}")
        return 429 in statuses and elapsed_seconds >= REBUILD_DELAY - 1


run_repro(run_scenario)

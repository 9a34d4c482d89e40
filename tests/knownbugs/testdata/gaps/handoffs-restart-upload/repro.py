"""A snapshot that needs about 8 s does not finish in 40 s while its shard's primary is handed off every 4 s.

--control: the primary stays.
"""
import os, sys, time
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
from cluster import Cluster, log_line, run_repro

HANDOFF_COUNT, HANDOFF_INTERVAL_SECONDS = 10, 4


def run_scenario(is_control: bool) -> bool:
    with Cluster() as cluster:
        repository_path = os.path.join(cluster.directory, "backups")
        os.mkdir(repository_path)
        cluster.node_flags += ["--repository-path", repository_path]
        cluster.start_cluster()
        cluster.create_index("scans")
        cluster.write_documents("scans", range(1000), padding_size=10_000, batch_size=100)
        cluster.require_success("POST", "/scans/_forcemerge")
        cluster.require_success("PUT", "/_snapshot/backups", {"type": "fs", "settings": {"location": repository_path, "max_snapshot_bytes_per_sec": "1mb"}})
        cluster.require_success("PUT", "/_snapshot/backups/first")
        for _ in range(HANDOFF_COUNT):
            time.sleep(HANDOFF_INTERVAL_SECONDS)
            state, primary = cluster.require_success("GET", "/_snapshot/backups/first")["snapshots"][0]["state"], cluster.find_primary("scans")
            log_line(f"{state=} primary={primary.name}")
            if state != "IN_PROGRESS":
                return state != "SUCCESS"
            if not is_control:  # A node hands off its primaries before it stops.
                primary.popen.terminate()
                primary.popen.wait()
                primary.start_process()
                cluster.wait_until_green()
        return True


run_repro(run_scenario)

"""One of two indices is deleted during a throttled snapshot. The deletion succeeds, the snapshot fails, and the other index cannot be restored.

--control: the index is deleted after the snapshot.
"""
import os, sys, time
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
from cluster import Cluster, log_line, run_repro, wait_until

SNAPSHOT_PATH = "/_snapshot/backups/monday"


def run_scenario(is_control):
    with Cluster(node_count=1) as cluster:
        repository_directory = os.path.join(cluster.directory, "repository")
        os.mkdir(repository_directory)
        cluster.node_flags += ["--repository-path", repository_directory]
        cluster.start_cluster()
        for index in ("scans", "temporary"):
            cluster.create_index(index, replica_count=0)
            cluster.write_documents(index, range(1000), padding_size=2000)
        cluster.require_success("PUT", "/_snapshot/backups", {"type": "fs", "settings": {"location": "backups", "max_snapshot_bytes_per_sec": "512kb"}})
        cluster.require_success("PUT", SNAPSHOT_PATH, {"indices": "scans,temporary"})

        def get_final_state():
            state = cluster.require_success("GET", SNAPSHOT_PATH)["snapshots"][0]["state"]
            return None if state == "IN_PROGRESS" else state

        time.sleep(1)
        if is_control:
            wait_until(get_final_state, 40, "the end of the snapshot")
        deletion_status, _ = cluster.send_request("DELETE", "/temporary")
        state = wait_until(get_final_state, 40, "the end of the snapshot")
        restore_status, response = cluster.send_request("POST", SNAPSHOT_PATH + "/_restore?wait_for_completion=true",
                                                        {"indices": "scans", "rename_pattern": "scans", "rename_replacement": "restored"})
        log_line(f"deletion_status={deletion_status} state={state} restore_status={restore_status} response={str(response)[:250]}")
        return deletion_status == 200 and state != "SUCCESS" and restore_status != 200


run_repro(run_scenario)

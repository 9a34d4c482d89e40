"""Two nodes return with images from just before a snapshot, which the control plane cannot detect. After the restore of that snapshot, a feed consumer skips some of its documents.

--control: the nodes keep their disks.
"""
import os, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
from cluster import Cluster, log_line, run_repro, wait_until


def run_scenario(is_control):
    with Cluster() as cluster:
        cluster.node_flags += ["--repository-path", cluster.directory]
        cluster.start_cluster()
        cluster.create_index("scans")
        cluster.require_success("PUT", "/_snapshot/backups", {"type": "fs", "settings": {"location": "backups"}})
        old_nodes, snapshot_ids = cluster.nodes[:2], [f"snapshot-{number}" for number in range(10)]
        for node in old_nodes:
            node.save_image()
        cluster.write_documents("scans", snapshot_ids)
        cluster.require_success("PUT", "/_snapshot/backups/first?wait_for_completion=true")
        cluster.crash_processes(cluster.processes)
        for node in [] if is_control else old_nodes:
            node.restore_image()
        for process in old_nodes + cluster.controllers:
            process.start_process()
        wait_until(lambda: cluster.send_request("PUT", "/scans/_doc/later?timeout=1s", {})[0] in (200, 201), 30, "the old disks serve")
        page = cluster.read_feed("scans")[1]
        received_ids = {change["_id"] for change in page["changes"]}
        cluster.nodes[2].start_process()
        cluster.require_success("DELETE", "/scans")
        cluster.require_success("POST", "/_snapshot/backups/first/_restore?wait_for_completion=true", {})
        while not (page := cluster.read_feed("scans", page.get("resume_cursor") or page["cursor"])[1]).get("caught_up"):
            log_line(page)
        missing_ids = set(snapshot_ids) - received_ids - {change["_id"] for change in page["changes"]}
        log_line("the consumer lacks", sorted(missing_ids))
        return bool(missing_ids)


run_repro(run_scenario)

#!/usr/bin/env python3
"""A shard loses its only disk, and the operator runs the accept-data-loss command of the runbook. --control omits that command."""
import os, sys, time
sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
from cluster import Cluster, log_line, poll_until, run_repro, wait_until


def run_scenario(is_control):
    with Cluster() as cluster:
        cluster.add_s3_mock()
        cluster.start_cluster()
        cluster.create_index("scans", 3, 0)
        cluster.write_documents("scans", map(str, range(900)))
        cluster.require_success("PUT", "/_snapshot/backups", {"type": "s3", "settings": {"bucket": "backups"}})
        cluster.require_success("POST", "/_plugins/_sm/policies/frequent", {"creation": {"schedule": {"cron": {"expression": "*/20 * * * * *"}}},
                                "deletion": {"condition": {"max_count": 1}}, "snapshot_config": {"repository": "backups"}})

        def list_snapshots(state):
            return [snapshot["snapshot"] for snapshot in cluster.require_success("GET", "/_snapshot/backups/_all")["snapshots"] if snapshot["state"] == state]

        log_line("complete:", wait_until(lambda: list_snapshots("SUCCESS"), 40, "the first snapshot"))
        node = cluster.nodes[-1]
        node.kill_process()
        node.empty_directory()
        node.start_process()
        log_line("waiting for the shard:", poll_until(lambda: list_snapshots("IN_PROGRESS"), 40))
        time.sleep(1)
        cluster.print_command("status")
        if not is_control:
            cluster.require_command("accept-data-loss", "--index", "scans", "--shard", cluster.get_status()["waits"][0]["shard"], "--node", node.name, "--allow-empty-primary")
        time.sleep(8)
        cluster.print_command("status")
        document_counts = {}
        for number, name in enumerate(list_snapshots("SUCCESS")):
            cluster.require_success("POST", f"/_snapshot/backups/{name}/_restore?wait_for_completion=true", {"rename_pattern": ".+", "rename_replacement": f"restored-{number}"})
            document_counts[name] = cluster.require_success("GET", f"/restored-{number}/_count")["count"]
        log_line(f"documents in each complete snapshot: {document_counts}, expected 900 in at least one")
        return 900 not in document_counts.values()


run_repro(run_scenario)

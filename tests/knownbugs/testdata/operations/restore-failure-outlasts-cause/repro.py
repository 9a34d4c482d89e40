#!/usr/bin/env python3
"""The S3 key is revoked for about 20 s during a restore, and then replaced. --control replaces it before the revocation."""
import os, sys, time
sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
from cluster import Cluster, log_line, run_repro, wait_until


def run_scenario(is_control):
    with Cluster(node_count=1, controller_count=1) as cluster:
        s3 = cluster.add_s3_mock()
        cluster.start_cluster()
        cluster.create_index("scans", 40, 0)
        cluster.write_documents("scans", map(str, range(20000)), 1000)
        cluster.require_success("PUT", "/_snapshot/backups", {"type": "s3", "settings": {"bucket": "backups", "max_restore_bytes_per_sec": "400kb"}})
        cluster.require_success("PUT", "/_snapshot/backups/monday?wait_for_completion=true")
        cluster.require_success("DELETE", "/scans")
        cluster.require_success("POST", "/_snapshot/backups/monday/_restore")

        def has_restore_problem():
            return "The restore of index scans has failed" in str(cluster.get_status()["problems"])

        if not is_control:
            s3.valid_key_ids = set()
            wait_until(has_restore_problem, 60, "the report of the revoked key")
        s3.valid_key_ids.add("new-key")
        cluster.install_s3_key("new-key")
        time.sleep(1)
        s3.valid_key_ids = {"new-key"}
        log_line("the new key is installed")
        wait_until(lambda: cluster.get_status()["shards"].get("restoring", 0) <= 8, 180, "32 restored shards")
        cluster.print_command("status")
        has_bug = has_restore_problem()
        wait_until(cluster.is_healthy, 120, "the end of the restore")
        log_line("the restore has ended without another action:", cluster.require_success("GET", "/scans/_count"))
        return has_bug


run_repro(run_scenario)

#!/usr/bin/env python3
"""Removes max_restore_bytes_per_sec during a restore. --control removes it before the restore."""
import os, sys
sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
from cluster import Cluster, log_line, poll_until, run_repro


def run_scenario(is_control):
    with Cluster(node_count=1, controller_count=1) as cluster:
        cluster.add_s3_mock()
        cluster.start_cluster()
        cluster.create_index("scans", 40, 0)
        cluster.write_documents("scans", map(str, range(20000)), 1000)

        def set_restore_rate(rate):
            return cluster.send_request("PUT", "/_snapshot/backups", {"type": "s3", "settings": {"bucket": "backups", "max_restore_bytes_per_sec": rate}})[0]

        set_restore_rate("0" if is_control else "150kb")
        cluster.require_success("PUT", "/_snapshot/backups/monday?wait_for_completion=true")
        cluster.require_success("DELETE", "/scans")
        cluster.require_success("POST", "/_snapshot/backups/monday/_restore")
        status = set_restore_rate("0")
        log_line(f"change of the rate: status={status}", cluster.require_success("GET", "/_snapshot/backups"))
        is_restored = poll_until(lambda: cluster.get_status().get("health") == "green", 45)
        log_line(cluster.get_status()["activities"])
        return status == 200 and not is_restored


run_repro(run_scenario)

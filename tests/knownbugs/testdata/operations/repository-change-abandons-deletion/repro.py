#!/usr/bin/env python3
"""S3 fails during a snapshot's deletion. When it returns, the operator changes the rate limit. --control omits that change."""
import os, sys, time
sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
from cluster import Cluster, log_line, run_repro


def run_scenario(is_control):
    with Cluster(node_count=1, controller_count=1) as cluster:
        s3 = cluster.add_s3_mock()
        cluster.start_cluster()
        cluster.create_index("scans", 1, 0)
        cluster.write_documents("scans", map(str, range(100)))
        cluster.require_success("PUT", "/_snapshot/backups", {"type": "s3", "settings": {"bucket": "backups"}})
        cluster.require_success("PUT", "/_snapshot/backups/monday?wait_for_completion=true")
        s3.inject_fault = lambda operation, key: (403, "AccessDenied") if operation in ("PUT", "DELETE") else None
        log_line(cluster.send_request("DELETE", "/_snapshot/backups/monday", timeout=60)[1]["error"]["reason"])
        log_line("status of GET after the deletion:", cluster.send_request("GET", "/_snapshot/backups/monday")[0])
        s3.inject_fault = lambda operation, key: None
        if not is_control:
            cluster.require_success("PUT", "/_snapshot/backups", {"type": "s3", "settings": {"bucket": "backups", "max_snapshot_bytes_per_sec": "64mb"}})
        time.sleep(25)
        status, response = cluster.send_request("GET", "/_snapshot/backups/monday?filter_path=snapshots.state")
        log_line(f"status of GET 25 s later: {status}, expected 404", response, cluster.get_status()["problems"])
        return status == 200


run_repro(run_scenario)

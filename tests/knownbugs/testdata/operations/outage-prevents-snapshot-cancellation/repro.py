#!/usr/bin/env python3
"""S3 fails during a snapshot, and the operator tries to stop it and to move the repository. --control only slows S3."""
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
        s3.inject_fault = lambda operation, key: time.sleep(5 if operation == "PUT" and key.startswith("data/") else 0)
        cluster.require_success("PUT", "/_snapshot/backups/monday")
        if not is_control:
            s3.inject_fault = lambda operation, key: (503, "ServiceUnavailable")
        for request in [("DELETE", "/_snapshot/backups/monday", None), ("PUT", "/_snapshot/backups", {"type": "fs", "settings": {"location": "local"}}), ("DELETE", "/_snapshot/backups", None)]:
            status, response = cluster.send_request(*request, 90)
            log_line(*request[:2], status, response.get("error", {}).get("reason", ""))
        return "A snapshot is being written" in str(cluster.get_status()["activities"])


run_repro(run_scenario)

#!/usr/bin/env python3
"""Fails a snapshot of scans and one of logs, and deletes only the second. --control fails them in the other order."""
import os, sys, time
sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
from cluster import Cluster, HarnessError, IS_CONTROL, S3Mock, log_message, run_reproduction


def reproduce_bug():
    s3 = S3Mock()
    with Cluster(s3=s3) as cluster:
        cluster.require_success("PUT", "/_snapshot/backups", {"type": "s3", "settings": {"bucket": "bucket"}})
        s3.inject_fault = lambda operation, key: (403, "QuotaExceeded") if operation == "PUT" and key.startswith("data/") else None
        for index in ["logs", "scans"] if IS_CONTROL else ["scans", "logs"]:
            cluster.write_documents(index, 100)
            status, _ = cluster.send_request("PUT", f"/_snapshot/backups/{index}-1?wait_for_completion=true", {"indices": index})
            if status != 500:
                raise HarnessError(f"snapshot of {index}: status={status}, expected 500")
        s3.inject_fault = lambda operation, key: None
        log_message("problems before:", [problem["description"][:60] for problem in cluster.list_problems()])
        cluster.require_success("DELETE", "/_snapshot/backups/logs-1")
        time.sleep(2)
        log_message("snapshots:", cluster.require_success("GET", "/_cat/snapshots/backups?h=id,status").split())
        log_message([line for line in cluster.require_success("GET", "/metrics").splitlines() if line.startswith("syncset_cluster_backup_failed")])
        log_message("problems after:", [problem["description"][:60] for problem in cluster.list_problems()])
        return not cluster.list_problems()


run_reproduction(reproduce_bug)

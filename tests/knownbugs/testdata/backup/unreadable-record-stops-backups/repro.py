#!/usr/bin/env python3
"""Makes GET fail permanently for the start record of one old snapshot. --control removes that record instead."""
import os, sys
sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
from cluster import Cluster, IS_CONTROL, S3Mock, log_message, run_reproduction


def reproduce_bug():
    s3 = S3Mock()
    with Cluster(s3=s3) as cluster:
        cluster.require_success("PUT", "/_snapshot/backups", {"type": "s3", "settings": {"bucket": "bucket"}})
        cluster.write_documents("scans", 100)
        record_key = "snapshots/" + cluster.require_success("PUT", "/_snapshot/backups/sunday?wait_for_completion=true")["snapshot"]["uuid"] + ".start"
        cluster.require_success("PUT", "/_snapshot/backups/monday?wait_for_completion=true")
        if IS_CONTROL:
            del s3.objects[record_key]
        else:
            s3.inject_fault = lambda operation, key: (500, "InternalError") if (operation, key) == ("GET", record_key) else None
        statuses = []
        for method, path in [("GET", "_all"), ("PUT", "tuesday?wait_for_completion=true"), ("DELETE", "sunday")]:
            status, response = cluster.send_request(method, "/_snapshot/backups/" + path)
            statuses.append(status)
            log_message(f"{method} {path}: expected status=200, got {status}", response.get("error", {}).get("reason", ""))
        return statuses != [200] * 3


run_reproduction(reproduce_bug)

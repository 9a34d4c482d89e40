#!/usr/bin/env python3
"""Fails nine runs of a policy without deletion conditions, and lets later runs succeed. --control sets max_count=1000."""
import collections, os, sys
sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
from cluster import Cluster, IS_CONTROL, S3Mock, log_message, run_reproduction, wait_until


def reproduce_bug():
    s3 = S3Mock()
    with Cluster(s3=s3) as cluster:
        def count_states():
            return collections.Counter(s["state"] for s in cluster.require_success("GET", "/_snapshot/backups/_all")["snapshots"])

        result_keys = set()

        def refuse_data(operation, key):
            if operation == "PUT" and key.endswith(".result"):
                result_keys.add(key)
            return (403, "QuotaExceeded") if operation == "PUT" and key.startswith("data/") and len(result_keys) < 9 else None

        cluster.require_success("PUT", "/_snapshot/backups", {"type": "s3", "settings": {"bucket": "bucket"}})
        cluster.write_documents("scans", 100)
        s3.inject_fault = refuse_data
        cluster.require_success("POST", "/_plugins/_sm/policies/nightly", {
            "creation": {"schedule": {"cron": {"expression": "*/2 * * * * *"}}}, "snapshot_config": {"repository": "backups"},
            **({"deletion": {"condition": {"max_count": 1000}}} if IS_CONTROL else {})})
        wait_until(lambda: count_states()["SUCCESS"] >= 3, 175, "three complete snapshots", interval=1)
        log_message("expected FAILED=0, got", dict(count_states()))
        return count_states()["FAILED"] > 0


run_reproduction(reproduce_bug)

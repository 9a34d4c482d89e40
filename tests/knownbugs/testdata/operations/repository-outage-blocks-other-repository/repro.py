#!/usr/bin/env python3
"""S3 fails during a snapshot, and the operator takes one in a healthy fs repository. --control omits the outage."""
import os, sys, threading, time
sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
from cluster import Cluster, log_line, run_repro


def run_scenario(is_control):
    with Cluster(node_count=3, controller_count=1) as cluster:
        s3 = cluster.add_s3_mock()
        cluster.start_cluster()
        cluster.create_index("scans", 60)  # The sizing guide has 20 shards per node.
        cluster.write_documents("scans", map(str, range(3000)), 100)
        cluster.require_success("PUT", "/_snapshot/offsite", {"type": "s3", "settings": {"bucket": "backups"}})
        cluster.require_success("PUT", "/_snapshot/local", {"type": "fs", "settings": {"location": "local"}})
        outage = threading.Event()

        def inject_fault(operation, key):
            if operation == "PUT" and key.startswith("data/"):
                outage.wait(3)  # Simulates the duration of an upload.
            return (503, "ServiceUnavailable") if outage.is_set() else None

        s3.inject_fault = inject_fault
        cluster.require_success("PUT", "/_snapshot/offsite/monday")
        time.sleep(1.5)
        if not is_control:
            outage.set()
        start_time = time.monotonic()
        status, _ = cluster.send_request("PUT", "/_snapshot/local/monday?wait_for_completion=true&timeout=8m", timeout=490)
        duration = time.monotonic() - start_time
        log_line(f"snapshot of 3,000 documents in the healthy repository: status={status} duration={duration:.0f}s")
        return duration > 120


run_repro(run_scenario)

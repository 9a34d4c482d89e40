#!/usr/bin/env python3
"""S3 is down for 15 s as a snapshot starts, and for 7.5 minutes from minute 25. Takes 33 minutes. --control omits the first outage."""
import os, sys, time
sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
from cluster import Cluster, log_line, poll_until, run_repro


def run_scenario(is_control):
    with Cluster(node_count=1, controller_count=1) as cluster:
        s3 = cluster.add_s3_mock()
        cluster.start_cluster()
        cluster.create_index("scans", 424, 0)
        cluster.write_documents("scans", map(str, range(10000)), 100)
        cluster.require_success("PUT", "/_snapshot/backups", {"type": "s3", "settings": {"bucket": "backups"}})
        times = {}

        def inject_fault(operation, key):
            now = time.monotonic()
            if operation == "GET" and key.startswith("manifests/"):
                times.setdefault("start", now)
            if "start" in times and (now - times["start"] < 15 and not is_control or 1500 < now - times["start"] < 1950):
                return 503, "ServiceUnavailable"
            if operation == "PUT" and key.startswith("data/"):
                time.sleep(30)  # Simulates the upload duration of a large shard.
            elif operation == "PUT" and key.startswith("manifests/"):
                times["last_manifest"] = now

        s3.inject_fault = inject_fault
        cluster.require_success("PUT", "/_snapshot/backups/nightly")
        problems = poll_until(lambda: [problem for problem in cluster.get_status().get("problems", []) if "nightly" in problem["description"]], 1990, 2)
        manifest_count = sum(key.startswith("manifests/") for key in list(s3.objects)) - 1
        log_line(f"manifest_count={manifest_count} of 424, the last {time.monotonic() - times['last_manifest']:.0f} s ago; problems={problems}")
        return bool(problems)


run_repro(run_scenario)

#!/usr/bin/env python3
"""One node of six gets "connection refused" from its S3 endpoint during the restore of an index with one replica. --control gives it the working endpoint."""
import os, sys, time
sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
from cluster import Cluster, poll_until, run_repro


def run_scenario(is_control):
    with Cluster(node_count=6, controller_count=1, controller_flags=["--rebuild-delay", "5s"]) as cluster:
        s3 = cluster.add_s3_mock()
        cluster.start_cluster()
        cluster.create_index("scans", 12, 1)
        cluster.write_documents("scans", map(str, range(3000)), 100)
        cluster.require_success("PUT", "/_snapshot/backups", {"type": "s3", "settings": {"bucket": "backups"}})
        cluster.require_success("PUT", "/_snapshot/backups/monday?wait_for_completion=true")
        node = cluster.nodes[-1]
        node.stop_process()
        node.start_process("--s3-endpoint", s3.url if is_control else "http://127.0.0.1:1")
        time.sleep(1)
        cluster.wait_until_healthy()
        cluster.require_success("DELETE", "/scans")
        cluster.require_success("POST", "/_snapshot/backups/monday/_restore")
        is_restored = poll_until(lambda: cluster.get_status().get("shards", {}).get("unavailable") == 0, 45, 1)
        cluster.print_command("status")
        return not is_restored


run_repro(run_scenario)

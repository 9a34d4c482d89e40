#!/usr/bin/env python3
"""Restarts a node while a restore downloads the record stream of its shard. --control restarts it during the last table instead."""
import os, sys, threading, time
sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
from cluster import Cluster, IS_CONTROL, S3Mock, log_message, run_reproduction, wait_until


def reproduce_bug():
    s3 = S3Mock()
    with Cluster(node_count=1, node_flags=["--min-partition-size", "1MiB"], s3=s3) as cluster:
        cluster.require_success("PUT", "/_snapshot/backups", {"type": "s3", "settings": {"bucket": "bucket"}})
        cluster.require_success("PUT", "/scans", {"settings": {"number_of_shards": 1, "number_of_replicas": 0}})
        cluster.write_documents("scans", 10000)
        cluster.require_success("POST", "/scans/_forcemerge")
        cluster.write_documents("scans", 100, id_prefix="unflushed")
        cluster.require_success("PUT", "/_snapshot/backups/monday?wait_for_completion=true")
        table_count = sum(key.startswith("data/") and ".records." not in key for key in s3.objects)
        requested_tables, is_blocked, is_restarted = [], threading.Event(), threading.Event()

        def delay_download(operation, key):
            if operation == "GET" and key.startswith("data/"):
                if ".records." not in key:
                    requested_tables.append(key)
                if not is_blocked.is_set() and (len(requested_tables) == table_count if IS_CONTROL else ".records." in key):
                    is_blocked.set()
                    is_restarted.wait(30)

        s3.inject_fault = delay_download
        cluster.require_success("POST", "/_snapshot/backups/monday/_restore", {"rename_pattern": "(.+)", "rename_replacement": "$1-restored"})
        wait_until(is_blocked.is_set, 30, "delayed download")
        time.sleep(2)
        cluster.stop_process("n1")
        is_restarted.set()
        cluster.start_process("n1")
        wait_until(lambda: cluster.send_request("GET", "/scans-restored/_count")[0] == 200, 60, "end of the restore")
        repeated_count = len(requested_tables) - table_count
        log_message(f"tables downloaded again: expected at most 1, got {repeated_count} of {table_count}")
        return repeated_count > 1


run_reproduction(reproduce_bug)

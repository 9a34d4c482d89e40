#!/usr/bin/env python3
"""Sends snapshot listings to a gateway just after one node is paused. --control sends them 3 s later, when the node is declared down."""
import collections, os, signal, sys, threading, time
sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
from cluster import Cluster, IS_CONTROL, log_message, run_reproduction, wait_until


def reproduce_bug():
    with Cluster() as cluster:
        cluster.require_success("PUT", "/_snapshot/backups", {"type": "fs", "settings": {"location": "backups"}})
        cluster.write_documents("scans", 100)
        cluster.start_process("g1")
        wait_until(lambda: cluster.send_request("GET", "/scans/_count", node="g1")[0] == 200, 30, "start of g1")
        cluster.processes["n3"].send_signal(signal.SIGSTOP)
        if IS_CONTROL:
            time.sleep(3)
        results = []

        def list_snapshots():
            start_time = time.time()
            status, _ = cluster.send_request("GET", "/_snapshot/backups/_all?timeout=90s", node="g1", timeout=120)
            results.append((status, round(time.time() - start_time)))

        threads = [threading.Thread(target=list_snapshots) for _ in range(24)]
        for thread in threads:
            thread.start()
        time.sleep(3)
        log_message("live nodes:", cluster.require_success("GET", "/_cluster/health", node="g1")["number_of_data_nodes"],
                    "count:", cluster.require_success("GET", "/scans/_count", node="g1")["count"])
        for thread in threads:
            thread.join()
        log_message("(status, seconds):", dict(collections.Counter(results)))
        return any(status != 200 or seconds > 30 for status, seconds in results)


run_reproduction(reproduce_bug)

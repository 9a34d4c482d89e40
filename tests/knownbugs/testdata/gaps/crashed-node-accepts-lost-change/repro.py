"""Nodes crash before they save a longer retention, and the controller returns with an old disk. They accept its state and expire the documents.

--control: the crash is 3 s later, after the nodes have saved the change.
"""
import os, sys, time
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
from cluster import Cluster, log_line, poll_until, run_repro

DOCUMENT_COUNT = 100


def run_scenario(is_control):
    with Cluster() as cluster:
        cluster.start_cluster()
        cluster.create_index("scans", retention="10s")
        controller = cluster.controllers[0]
        time.sleep(2)
        controller.save_image()
        cluster.require_success("PUT", "/scans/_settings", {"index.retention": "90d"})
        cluster.write_documents("scans", range(DOCUMENT_COUNT))
        if is_control:
            time.sleep(3)
        cluster.crash_processes(cluster.processes)
        controller.restore_image()
        for process in cluster.processes:
            process.start_process()
        poll_until(lambda: not cluster.list_live_nodes() or cluster.count_documents("scans") == 0, 30, 0.5)
        document_count = cluster.count_documents("scans")
        log_line(f"document_count={document_count}, expected {DOCUMENT_COUNT} or an error (None); running_node_count={len(cluster.list_live_nodes())}")
        return document_count not in (None, DOCUMENT_COUNT)


run_repro(run_scenario)

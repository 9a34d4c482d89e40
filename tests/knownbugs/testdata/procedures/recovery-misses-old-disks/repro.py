#!/usr/bin/env python3
"""recover-cluster must name a shard whose copies are all on disks that are over 10 s behind, if another node's disk is current."""
import os
import shutil
import sys
import time

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
from cluster import Cluster, log_line, poll_until, run_repro

WRITE_DURATION_SECONDS = 25


def run_scenario(is_control):
    with Cluster(controller_count=3) as cluster:
        cluster.start_cluster()
        cluster.create_index("scans", replica_count=1)
        cluster.create_index("depots")
        cluster.write_documents("scans", ["first"])
        holders = [cluster.find_process(row["node"]) for row in cluster.require_success("GET", "/_cat/shards/scans?format=json")]
        time.sleep(2)
        for node in holders:  # The node is idle, so the copy equals an image of its volume.
            shutil.copytree(node.directory, node.directory + ".image")

        document_count, deadline = 1, time.monotonic() + WRITE_DURATION_SECONDS
        while time.monotonic() < deadline:
            for index in ("scans", "depots"):
                cluster.write_documents(index, [f"scan-{document_count}"])
            document_count += 1
            time.sleep(0.2)
        cluster.crash_processes(cluster.processes)
        for node in holders:
            shutil.rmtree(node.directory)
            os.rename(node.directory + ".image", node.directory)
        for controller in cluster.controllers:
            if not is_control:
                shutil.rmtree(controller.directory)
            controller.start_process()
        for node in cluster.nodes:
            node.start_process()
        if not is_control:
            exit_status, _ = cluster.print_command("recover-cluster", "--controllers", cluster.get_controller_addresses())
            if exit_status != 0:
                return False

        served_count = poll_until(lambda: cluster.count_documents("scans"), 12)
        time.sleep(3)
        cluster.print_command("status")
        log_line(f"{document_count} documents were acknowledged; scans serves {served_count}, and depots {cluster.count_documents('depots')}")
        return served_count is not None and served_count < document_count


run_repro(run_scenario)

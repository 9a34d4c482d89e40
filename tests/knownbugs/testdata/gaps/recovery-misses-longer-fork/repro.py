"""A controller with an old disk forks the history, and the fork overtakes the original. recover-cluster drops the original's writes without --accept-data-loss.

--control: the fork has fewer log entries and configuration changes than the original.
"""
import os, sys, time
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
from cluster import Cluster, HarnessError, log_line, run_repro, wait_until

DOCUMENT_COUNT = 100


def restart_node(cluster, node):
    node.stop_process()
    node.start_process()
    wait_until(lambda: node.send_request("PUT", "/scans/_doc/early", {})[0] == 200, 30, f"a write through {node.name}")


def run_scenario(is_control):
    with Cluster(node_count=4) as cluster:
        cluster.start_cluster()
        cluster.create_index("scans", replica_count=3)
        cluster.write_documents("scans", ["early"])
        controller, primary = cluster.controllers[0], cluster.find_primary("scans")
        nodes = sorted(cluster.nodes, key=lambda node: node is not primary)
        original_nodes, forked_nodes = nodes[:2], nodes[2:]
        controller.save_image()
        cluster.crash_processes(forked_nodes)
        identifiers = [f"original-{index}" for index in range(DOCUMENT_COUNT)]
        cluster.write_documents("scans", identifiers, batch_size=10)
        if is_control:
            for node in original_nodes * 2:
                restart_node(cluster, node)
        time.sleep(2)  # The nodes save the cluster state within 1.5 s.
        cluster.crash_processes([controller, *original_nodes])

        controller.restore_image()
        for process in (controller, *forked_nodes):
            process.start_process()
        wait_until(lambda: cluster.count_documents("scans"), 30, "a primary in the fork")
        fork_document_count = 1 if is_control else 2 * DOCUMENT_COUNT
        cluster.write_documents("scans", [f"fork-{index}" for index in range(fork_document_count)])
        if not is_control:
            for node in forked_nodes:
                restart_node(cluster, node)

        cluster.restart_controllers_empty()
        for node in original_nodes:
            node.start_process()
        exit_status, output = cluster.print_command("recover-cluster", "--controllers", cluster.get_controller_addresses())
        if exit_status != 0:
            if "--accept-data-loss" not in output:
                raise HarnessError(f"recover-cluster exited with {exit_status}: {output}")
            return False
        wait_until(lambda: cluster.count_documents("scans"), 30, "a primary after the recovery")
        documents = cluster.require_success("POST", "/scans/_mget", {"ids": identifiers})["docs"]
        lost_count = sum(document.get("found") is False for document in documents)
        log_line(f"lost_count={lost_count} of {DOCUMENT_COUNT} acknowledged documents")
        return lost_count > 0


run_repro(run_scenario)

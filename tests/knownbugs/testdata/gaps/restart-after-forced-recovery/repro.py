"""The primary crashes as recover-cluster --accept-data-loss ends, while the other member is behind. The shard gets no primary after the restart.

--control: the primary crashes after the other member has caught up.
"""
import os, sys, time
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
from cluster import Cluster, HarnessError, log_line, poll_until, run_repro, wait_until

DOCUMENT_COUNT = 5000


def run_scenario(is_control):
    with Cluster(controller_flags=["--rebuild-delay", "10s"]) as cluster:
        cluster.start_cluster()
        cluster.create_index("scans")
        cluster.write_documents("scans", [0])
        controller, primary = cluster.controllers[0], cluster.find_primary("scans")
        lagging_node, lost_node = [node for node in cluster.nodes if node is not primary]
        lagging_node.kill_process()
        cluster.write_documents("scans", range(DOCUMENT_COUNT), padding_size=1000)
        cluster.crash_processes([controller, lost_node])
        cluster.restart_controllers_empty()
        lagging_node.start_process()
        command = cluster.start_command("recover-cluster", "--controllers", cluster.get_controller_addresses(), "--accept-data-loss", "--timeout", "8s")
        wait_until(lambda: "controller initialized" in controller.read_log(), 40, "the initialization of the controller", 0.005)
        if is_control:
            time.sleep(6)
        primary.kill_process()
        output = command.communicate(timeout=30)[0]
        if command.returncode != 0:
            raise HarnessError(f"recover-cluster exited with {command.returncode}: {output}")
        time.sleep(2)  # RestartSec of deploy/syncset@.service
        primary.start_process()
        document_count = poll_until(lambda: cluster.count_documents("scans"), 15)
        cluster.print_command("status", line_count=20)
        log_line(f"document_count={document_count} (None is an error response), expected {DOCUMENT_COUNT}")
        return document_count is None


run_repro(run_scenario)

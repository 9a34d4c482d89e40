"""A node that has only shards without replicas fails after its report to recover-cluster. Its only directory is refused at a new address.

--control: the node keeps its address.
"""
import os, signal, sys, time
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
from cluster import Cluster, HarnessError, log_line, run_repro, wait_until


def run_scenario(is_control):
    with Cluster(node_count=3, controller_count=3) as cluster:
        cluster.start_cluster()
        cluster.create_index("scans", shard_count=6, replica_count=0)
        identifiers = [str(number) for number in range(300)]
        cluster.write_documents("scans", identifiers)
        time.sleep(2)
        for controller in cluster.controllers:
            controller.kill_process()
        for controller in cluster.controllers:
            controller.empty_directory()
            controller.start_process()
        time.sleep(1.5)
        node = cluster.nodes[0]
        command = cluster.start_command("recover-cluster", "--controllers", cluster.get_controller_addresses())
        wait_until(lambda: "stopped serving" in node.read_log(), 20, "the report")
        time.sleep(0.3)
        node.send_signal(signal.SIGSTOP)  # A host that loses power resets no connection.
        log_line(command.communicate(timeout=60)[0])
        if command.returncode != 0:
            raise HarnessError("recover-cluster failed")
        time.sleep(5)
        node.kill_process()
        if not is_control:
            node.host = cluster.allocate_host()
        for _ in range(10):  # systemd restarts a node that has exited.
            if not node.is_running():
                node.start_process()
            time.sleep(1)
            if cluster.is_healthy():
                break
        is_refused = not cluster.is_healthy() and "is a copy of its directory" in node.read_log()
        cluster.print_command("status")
        log_line(f"is_refused={is_refused}, expected False:", node.read_log(1))
        return is_refused


run_repro(run_scenario)

"""A second recover-cluster within 5 s of the first needs --accept-data-loss for a deposed primary's unacknowledged writes.

--control waits until the node has deleted its unlisted copy.
"""
import os, shutil, signal, sys, threading, time

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
from cluster import Cluster, log_line, run_repro

# The resumed primary must log a write before it learns of its successor, which is a race.
ATTEMPT_COUNT = 4


def recover_controllers(cluster):
    for controller in cluster.controllers:
        controller.kill_process()
        shutil.rmtree(controller.directory)
        controller.start_process()
    return cluster.run_command("recover-cluster", "--controllers", cluster.get_controller_addresses())


def run_scenario(is_control):
    with Cluster(node_count=4) as cluster:
        cluster.start_cluster()
        cluster.create_index("i", replica_count=3)
        cluster.write_documents("i", range(10))
        primary = cluster.find_primary("i")
        other = next(node for node in cluster.nodes if node is not primary)
        primary.popen.send_signal(signal.SIGSTOP)
        for number in range(20):
            threading.Thread(target=primary.send_request, args=("PUT", f"/i/_doc/late-{number}", "{}")).start()
        other.send_request("PUT", "/i/_doc/new?timeout=10s", "{}")
        other.send_request("PUT", "/i/_settings", {"number_of_replicas": 2})
        time.sleep(1)
        primary.popen.send_signal(signal.SIGCONT)
        cluster.wait_until_green()
        time.sleep(7 if is_control else 0.5)
        for _ in range(2):
            exit_status, output = recover_controllers(cluster)
            log_line(exit_status, output)
            if exit_status != 0:
                return "only if two disks" in output
            cluster.wait_until_green()
        return False


run_repro(lambda is_control: any(run_scenario(is_control) for _ in range(ATTEMPT_COUNT)))

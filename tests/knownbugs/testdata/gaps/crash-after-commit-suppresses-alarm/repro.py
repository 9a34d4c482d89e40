"""All nodes crash within 200 ms of a write, and two return with old disks. The intact copy then truncates that write and logs no alarm.

--control: the crash is 2 s after the write.
"""
import os, sys, time
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
from cluster import Cluster, HarnessError, log_line, poll_until, run_repro, wait_until

DOCUMENT_COUNT = 100


def run_scenario(is_control):
    with Cluster(node_flags=["--failure-timeout", "2s"]) as cluster:
        cluster.start_cluster()
        cluster.create_index("scans")
        cluster.write_documents("scans", ["early"])
        intact_node = cluster.find_primary("scans")
        old_nodes = [node for node in cluster.nodes if node is not intact_node]
        time.sleep(2)
        for node in old_nodes:
            node.save_image()
        cluster.write_documents("scans", range(DOCUMENT_COUNT))
        if is_control:
            time.sleep(2)
        cluster.crash_processes(cluster.nodes)
        for node in old_nodes:
            node.restore_image()
            node.start_process()
        document_count = wait_until(lambda: cluster.count_documents("scans"), 30, "a primary")
        if document_count != 1:
            raise HarnessError(f"document_count={document_count} on the old disks, expected 1")
        intact_node.start_process()
        is_green = bool(poll_until(cluster.is_green, 15))
        alarms = [line for line in intact_node.read_log().splitlines() if "level=ERROR" in line or "level=WARN" in line]
        log_line(f"is_green={is_green} document_count={cluster.count_documents('scans')} of {DOCUMENT_COUNT + 1} alarms={alarms[:1]}")
        return is_green and not alarms


run_repro(run_scenario)

"""Repeated starts on a disk that another program keeps full use up `startup-reserve`, and the node exits with ENOSPC.

--control: the other program fills the disk only before the first start.
"""
import os, shutil, sys, time
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
from cluster import Cluster, log_line, poll_until, run_repro

DOCUMENT_COUNT = 22000
START_COUNT = 12


def append_until_full(node):
    """Also takes the space that the running node frees within 3 s, as a growing log file of another program does."""
    with open(os.path.join(node.directory, "unrelated-file"), "ab", buffering=0) as file:
        for _ in range(6):
            try:
                while file.write(bytes(1 << 16)):
                    pass
            except OSError:
                time.sleep(0.5)


def restart_node(cluster, node):
    """Returns whether the node serves all documents again."""
    node.kill_process()
    log_line(f"free_size={shutil.disk_usage(node.directory).free} has_startup_reserve={bool(node.list_files('startup-reserve'))}")
    node.start_process()
    poll_until(lambda: not node.is_running() or cluster.count_documents("scans") == DOCUMENT_COUNT, 15)
    return node.is_running()


def run_scenario(is_control):
    with Cluster(node_count=1) as cluster:
        node, cluster.node_flags = cluster.nodes[0], []
        cluster.mount_tmpfs(node.directory, "400m")
        cluster.start_cluster()
        cluster.create_index("scans", replica_count=0)
        cluster.write_documents("scans", range(DOCUMENT_COUNT), 1000)
        time.sleep(1)
        for start_number in range(START_COUNT):
            if start_number == 0 or not is_control:
                append_until_full(node)
            if not restart_node(cluster, node):
                log_line(f"start_number={start_number}", node.read_log()[-300:])
                return "no space left on device" in node.read_log()
            time.sleep(2)
        return False


run_repro(run_scenario)

"""A node loses log.synced, and its last fsynced batch is zeroed. An index without replicas loses that batch and is green.

--control: log.synced is kept.
"""
import os, sys, time
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
from cluster import Cluster, log_line, overwrite_bytes, poll_until, read_file, run_repro

ID_PREFIX, BLOCK_SIZE, DOCUMENT_COUNT = b"last-batch", 4096, 110


def zero_last_batch(node):
    path = [path for path in node.list_files("log/*.log") if ID_PREFIX in read_file(path)][-1]
    data = read_file(path)
    start_offset = data.index(ID_PREFIX) // BLOCK_SIZE * BLOCK_SIZE
    overwrite_bytes(path, start_offset, bytes(len(data) - start_offset))


def run_scenario(is_control):
    with Cluster(node_count=1) as cluster:
        cluster.start_cluster()
        cluster.create_index("scans", replica_count=0)
        cluster.write_documents("scans", range(10))
        time.sleep(1)
        cluster.write_documents("scans", [f"{ID_PREFIX.decode()}-{index}" for index in range(10, DOCUMENT_COUNT)])
        node = cluster.nodes[0]
        node.kill_process()
        zero_last_batch(node)
        if not is_control:
            (marker_path,) = node.list_files("log.synced") + node.list_files("*/log.synced")
            os.remove(marker_path)
        node.start_process()
        document_count = poll_until(lambda: cluster.count_documents("scans"), 12)
        log_line(f"document_count={document_count}, expected {DOCUMENT_COUNT} or an error (None); is_green={cluster.is_green()}")
        return document_count not in (None, DOCUMENT_COUNT)


run_repro(run_scenario)

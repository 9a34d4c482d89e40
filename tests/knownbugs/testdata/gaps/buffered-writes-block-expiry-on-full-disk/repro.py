"""Another file takes every free block while 6 MB of documents are buffered. A shorter retention then frees nothing, and writes do not resume.

--control: the documents are flushed before the disk fills.
"""
import os, sys, time
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
from cluster import Cluster, log_line, poll_until, run_repro, wait_until


def run_scenario(is_control):
    with Cluster(node_count=1) as cluster:
        node = cluster.nodes[0]
        cluster.mount_tmpfs(node.directory, "300m")
        cluster.start_cluster()
        cluster.create_index("scans", replica_count=0, retention="90d")
        cluster.write_documents("scans", range(24_000), padding_size=4000)
        cluster.require_success("POST", "/scans/_forcemerge")
        cluster.write_documents("scans", range(24_000, 25_500), padding_size=4000)
        if is_control:
            cluster.require_success("POST", "/scans/_forcemerge")
        time.sleep(3)  # The node deletes obsolete files.
        node.fill_disk()

        def get_write_status():
            return node.send_request("POST", "/scans/_doc?timeout=200ms", {})[0]

        time.sleep(1)
        wait_until(lambda: get_write_status() == 429, 10, "status 429 for a write")
        cluster.require_success("PUT", "/scans/_settings", {"index.retention": "10s"})
        has_resumed = poll_until(lambda: get_write_status() == 201, 35, 0.5)
        table_size = sum(map(os.path.getsize, node.list_files("engine/*.sst")))
        log_line(f"write_status={get_write_status()} document_count={cluster.count_documents('scans')} table_size={table_size >> 20} MiB")
        return not has_resumed


run_repro(run_scenario)

"""A lost node's copies are rebuilt on the only other node of its zone, which then fills. Writes are refused, although the other zones are half empty.

--control: both nodes of the zone are lost.
"""
import os, shutil, subprocess, sys, time
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
from cluster import Cluster, log_line, poll_until, run_repro

DOCUMENT_SIZE, INITIAL_COUNT, FINAL_COUNT = 50_000, 3000, 4200


def write_documents(cluster: Cluster) -> bool:
    """Reports whether a write was refused for 20 s."""
    for identifier in range(INITIAL_COUNT, FINAL_COUNT):
        path, body = f"/scans/_doc/{identifier}?timeout=1s", {"padding": os.urandom(DOCUMENT_SIZE // 2).hex()}
        if not poll_until(lambda: cluster.send_request("PUT", path, body)[0] in (200, 201), 20):  # noqa: B023
            log_line(cluster.send_request("PUT", path, body))
            return True
    return False


def run_scenario(is_control: bool) -> bool:
    cluster, mounted = Cluster(node_count=6, node_flags=["--log-segment-size", "1MiB", "--log-retention-size", "4MiB"]), []
    with cluster:
        try:
            for index, node in enumerate(cluster.nodes):
                node.rack = f"r{index % 3}"
                os.mkdir(node.directory)
                subprocess.run(["mount", "-t", "tmpfs", "-o", "size=210m", "tmpfs", node.directory], check=True)
                mounted.append(node.directory)
            cluster.start_cluster()
            cluster.create_index("scans", shard_count=12)
            cluster.write_documents("scans", range(INITIAL_COUNT), DOCUMENT_SIZE, batch_size=20)
            cluster.require_success("POST", "/scans/_forcemerge")
            for node in cluster.nodes[2::3] if is_control else cluster.nodes[5:]:
                node.kill_process()
            time.sleep(75)  # --rebuild-delay is a minute.
            is_refused = write_documents(cluster)
            log_line(f"free_mib={[shutil.disk_usage(node.directory).free >> 20 for node in cluster.list_live_nodes()]}")
            return is_refused
        finally:
            for path in mounted:
                subprocess.run(["umount", "--lazy", path], check=False)


run_repro(run_scenario)

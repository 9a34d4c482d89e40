"""accept-data-loss --allow-empty-primary names a damaged member's node, while a live in-sync member has every write.

--control names the intact member's node.
"""
import os, sys, time
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
from cluster import Cluster, log_line, overwrite_bytes, run_repro, wait_until

DOCUMENT_COUNT = 2000


def run_scenario(is_control):
    with Cluster(node_count=2, node_flags=["--scrub-interval", "1s"]) as cluster:
        cluster.start_cluster()
        cluster.create_index("parcels", replica_count=1)
        cluster.write_documents("parcels", range(DOCUMENT_COUNT), padding_size=500)
        cluster.require_success("POST", "/parcels/_forcemerge")
        damaged = cluster.find_primary("parcels")
        intact = next(node for node in cluster.nodes if node is not damaged)
        cluster.crash_processes(cluster.nodes)
        for path in damaged.list_files("engine/*.sst"):
            overwrite_bytes(path, os.path.getsize(path) // 5, b"corruption")
        damaged.start_process()
        wait_until(lambda: f"has damaged copies on {damaged.name}" in cluster.run_command("status")[1], 60, "the advice to salvage")
        intact.start_process()
        wait_until(lambda: "2 of 2 up" in cluster.run_command("status")[1], 30, "both nodes")
        time.sleep(3)
        cluster.print_command("status")
        node = intact if is_control else damaged
        if cluster.print_command("accept-data-loss", "--index", "parcels", "--shard", 0, "--allow-empty-primary", "--node", node.name)[0] != 0:
            return False
        cluster.wait_until_green()
        document_count = cluster.count_documents("parcels")
        log_line(f"document_count={document_count}, expected {DOCUMENT_COUNT} or a refusal")
        return document_count != DOCUMENT_COUNT


run_repro(run_scenario)

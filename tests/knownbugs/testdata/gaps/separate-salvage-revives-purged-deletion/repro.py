"""Two copies are salvaged into separate files. The later one has purged a tombstone that the earlier one lacks, so importing both restores the deleted document.

--control: one command salvages both copies.
"""
import os, shutil, sys, time
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
from cluster import Cluster, log_line, run_repro

PURGE_WAIT_SECONDS = 15


def run_scenario(is_control):
    with Cluster(node_count=1, node_flags=["--tombstone-retention", "1s"]) as cluster:
        node, outdated_directory = cluster.nodes[0], os.path.join(cluster.directory, "outdated")
        cluster.start_cluster()
        cluster.create_index("scans", replica_count=0)
        for identifier in ("deleted", "kept"):
            cluster.require_success("PUT", f"/scans/_doc/{identifier}", {})
        node.stop_process()
        shutil.copytree(node.directory, outdated_directory)
        node.start_process()
        cluster.wait_until_green()
        cluster.require_success("DELETE", "/scans/_doc/deleted")
        time.sleep(PURGE_WAIT_SECONDS)
        cluster.require_success("POST", "/scans/_forcemerge")
        node.stop_process()
        directory_groups = [[node.directory, outdated_directory]] if is_control else [[node.directory], [outdated_directory]]
        paths = [os.path.join(cluster.directory, f"{index}.jsonl") for index in range(len(directory_groups))]
        for path, directories in zip(paths, directory_groups, strict=True):
            cluster.require_command("salvage", "--shard-id", 1, "--output", path, *(f"--data-dir={directory}" for directory in directories))
        node.start_process()
        cluster.wait_until_green()
        cluster.create_index("empty", replica_count=0)
        for path in paths:
            log_line(cluster.run_command("import", "--index", "empty", path))
        return cluster.send_request("GET", "/empty/_doc/deleted")[0] == 200


run_repro(run_scenario)

"""A node of the rejected history joins the recovered cluster and gets a new copy. Its salvage omits its writes to keys that both histories changed.

--control: the rejected history's writes have the higher positions.
"""
import os, shutil, sys, time
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
from cluster import Cluster, log_line, run_repro, wait_until

TIMESTAMP = 1_800_000_000


def write_when_available(node, identifier, history, version=None):
    query = f"&version_type=external_gte&version={version}" if version else ""
    wait_until(lambda: node.send_request("PUT", f"/scans/_doc/{identifier}?timeout=1s{query}", {"history": history})[0] in (200, 201), 30, f"a write through {node.name}", 0.01)


def run_scenario(is_control):
    with Cluster(node_count=5, controller_count=1) as cluster:
        cluster.start_cluster()
        cluster.create_index("scans", replica_count=4)
        write_when_available(cluster.nodes[0], "first", "common")
        time.sleep(3)
        controller, primary = cluster.controllers[0], cluster.find_primary("scans")
        replicas = [node for node in cluster.nodes if node is not primary]
        rejected, followed = replicas[:2], replicas[2:]
        controller.kill_process()
        shutil.copytree(controller.directory, controller.directory + ".image")
        cluster.crash_processes([primary, *followed])
        controller.start_process()
        for identifier in range(10):
            write_when_available(rejected[0], f"other-{identifier}", "rejected")
        write_when_available(rejected[0], "timestamped", "rejected", TIMESTAMP + 2)
        write_when_available(rejected[0], "plain", "rejected")
        time.sleep(3)
        cluster.crash_processes([controller, *rejected])

        controller.restore_image()
        for process in [controller, *followed]:
            process.start_process()
        conflicts, others = [("plain", None), ("timestamped", TIMESTAMP + 1)], [(identifier, None) for identifier in range(50)]
        for identifier, version in conflicts + others if is_control else others + conflicts:
            write_when_available(followed[0], identifier, "followed", version)
        time.sleep(2)
        cluster.restart_controllers_empty()
        for node in (primary, *rejected):
            node.start_process()
        cluster.print_command("recover-cluster", "--controllers", cluster.get_controller_addresses(), "--accept-data-loss")
        cluster.wait_until_green()
        time.sleep(3)
        path = os.path.join(cluster.directory, "salvaged.jsonl")
        rejected[0].stop_process()
        cluster.print_command("salvage", "--shard-id", 1, "--data-dir", rejected[0].directory, "--output", path)
        lines = [line for line in open(path) if '"plain"' in line or '"timestamped"' in line]
        log_line(lines)
        cluster.print_command("import", "--index", "scans", path, "--url", primary.get_url())
        stored = cluster.require_success("GET", "/scans/_source/timestamped")
        log_line(f"the document with timestamps is {stored}, expected history=rejected")
        return stored["history"] != "rejected" or sum('"rejected"' in line for line in lines) != 2


run_repro(run_scenario)

"""All processes crash before a node has saved a failover. After recover-cluster the primary restarts, and the shard stays unavailable.

--control: the crash is 3 s after the failover.
"""
import os, sys, time
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
from cluster import Cluster, log_line, poll_until, run_repro, wait_until


def run_scenario(is_control):
    with Cluster(node_count=2, controller_count=1, rack_count=2, node_flags=["--recovery-rate", "1MiB"]) as cluster:
        cluster.start_cluster()
        time.sleep(0.5)
        cluster.create_index("scans", shard_count=1, replica_count=1)
        cluster.write_documents("scans", map(str, range(5000)), padding_size=3000)
        cluster.send_request("POST", "/scans/_forcemerge", None, 60)
        time.sleep(2)  # The nodes save the cluster state that contains the index.

        def find_primary():
            return next((cluster.find_process(copy["node"]) for copy in cluster.list_copies("scans") if copy["prirep"] == "p" and copy["state"] == "STARTED"), None)

        old_primary = wait_until(find_primary, 20, "a primary")
        old_primary.kill_process()
        wait_until(lambda: any(copy["prirep"] == "p" and copy["node"] not in (None, old_primary.name) for copy in cluster.list_copies("scans")), 20, "the failover")
        time.sleep(3 if is_control else 0.05)
        for process in cluster.nodes + cluster.controllers:
            process.kill_process()
        cluster.controllers[0].empty_directory()
        for process in cluster.controllers + cluster.nodes:
            process.start_process()
        log_line(cluster.require_command("recover-cluster", "--controllers", cluster.get_controller_addresses()))
        time.sleep(2)
        primary = wait_until(find_primary, 20, "a primary")
        primary.kill_process()
        primary.start_process()
        time.sleep(2)
        is_readable = bool(poll_until(lambda: cluster.send_request("GET", "/scans/_doc/0", timeout=2)[0] == 200, 15))
        cluster.print_command("status")
        log_line(f"is_readable={is_readable}, expected True")
        return not is_readable


run_repro(run_scenario)

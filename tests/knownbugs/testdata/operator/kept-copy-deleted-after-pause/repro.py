"""A node keeps an unlisted copy, is paused, and resumes with the shard's last copy. --control kills and restarts it instead."""
import os, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
from cluster import Cluster, Process, run_repro, signal, time, wait_until


def run_scenario(is_control):
    with Cluster(node_count=3, controller_count=1, rack_count=3, controller_flags=["--rebuild-delay", "3s"]) as cluster:
        cluster.start_cluster()
        cluster.create_index("scans", shard_count=1)
        cluster.write_documents("scans", map(str, range(1000)))

        def list_members():
            return [cluster.find_process(copy["node"]) for copy in cluster.list_copies("scans") if copy["state"] == "STARTED"]

        returning, restarting = cluster.nodes[2], cluster.nodes[1]
        returning.kill_process()
        cluster.nodes.append(Process(cluster, "node", "n4", "r4").start_process())
        cluster.require_command("drain", returning.name)
        wait_until(lambda: len(set(list_members()) - {returning}) == 3, 30, "the rebuild")
        restarting.kill_process()
        returning.start_process()  # It keeps its unlisted copy, because a member is down.
        time.sleep(9)
        returning.kill_process() if is_control else returning.send_signal(signal.SIGSTOP)
        restarting.start_process()
        wait_until(lambda: len(set(list_members()) - {returning}) == 3, 30, "the member's return")
        time.sleep(1)
        for node in list_members():
            node.kill_process()
            node.empty_directory()
        time.sleep(5)
        returning.start_process() if is_control else returning.send_signal(signal.SIGCONT)
        time.sleep(9)
        returning.stop_process()
        return cluster.print_command("salvage", "--shard-id", 1, "--data-dir", returning.directory, "--output", os.path.join(cluster.directory, "salvaged.jsonl"))[0] != 0


run_repro(run_scenario)

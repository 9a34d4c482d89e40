"""While a rack is down and another has only a slow node, a rebuild in the primary's rack releases the log copy on that node.

--control: that node is not slow.
"""
import os, subprocess, sys, time
from collections import defaultdict
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
from cluster import Cluster, HarnessError, log_line, run_repro


def write_for_duration(cluster: Cluster, duration_seconds: float) -> None:
    deadline = time.monotonic() + duration_seconds
    while time.monotonic() < deadline:
        cluster.write_documents("scans", range(100))


def list_shards_in_one_rack(cluster: Cluster) -> list[str]:
    racks = defaultdict(list)
    for row in cluster.require_success("GET", "/_cat/shards/scans?format=json&h=shard,state,node,log_copy"):
        if row["state"] in ("STARTED", "RELOCATING") or row["log_copy"] == "true":
            racks[row["shard"]].append(cluster.find_process(row["node"]).rack)
    return [shard for shard, member_racks in racks.items() if len(member_racks) > 1 and len(set(member_racks)) == 1]


def run_scenario(is_control: bool) -> bool:
    with Cluster(node_count=6) as cluster:
        for index, node in enumerate(cluster.nodes):
            node.rack = f"r{index % 3}"
        cluster.start_cluster()
        cluster.create_index("scans", shard_count=12)
        for node in cluster.nodes[2::3]:
            node.kill_process()
        write_for_duration(cluster, 4)
        slow_node = cluster.nodes[1]
        if not is_control:
            arguments = ["strace", "-f", "-o", "/dev/null", "-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:delay_exit=200000"]
            cluster.commands.append(subprocess.Popen([*arguments, "-p", str(slow_node.popen.pid)], stderr=subprocess.DEVNULL))
        write_for_duration(cluster, 6)
        if not is_control and f"Node {slow_node.name} is slow" not in (status := cluster.run_command("status")[1]):
            raise HarnessError(f"{slow_node.name} has no verdict:\n{status}")
        cluster.nodes[4].kill_process()
        for _ in range(3):
            write_for_duration(cluster, 10)
            log_line("shards with all members in one rack:", shards := list_shards_in_one_rack(cluster))
        return bool(shards)


run_repro(run_scenario)

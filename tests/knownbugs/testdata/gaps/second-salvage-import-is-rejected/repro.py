#!/usr/bin/env python3
"""A stale copy is salvaged and imported before a current one. --control imports only the current one."""
import os, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
from cluster import Cluster, log_line, run_repro, signal, time


def run_scenario(is_control):
    with Cluster(node_count=6, controller_flags=["--rebuild-delay", "20s"]) as cluster:
        cluster.start_cluster()
        time.sleep(0.5)
        cluster.create_index("parcels", shard_count=1)
        cluster.write_documents("parcels", "12345")
        members = [cluster.find_process(copy["node"]) for copy in cluster.require_success("GET", "/_cat/shards/parcels?format=json")]
        stale = members.pop(); stale.kill_process(); time.sleep(1)
        cluster.send_request("PUT", "/parcels/_doc/2", {"v": 2})
        cluster.write_documents("parcels", "67")
        for number in (signal.SIGSTOP, signal.SIGKILL):
            for node in members:
                node.send_signal(number)
        time.sleep(3)
        path = os.path.join(cluster.directory, "s")
        cluster.require_command("salvage", "--shard-id", 1, f"--data-dir={stale.directory}", "--output", path+"0")
        cluster.require_command("salvage", "--shard-id", 1, *[f"--data-dir={node.directory}" for node in members], "--output", path+"1")
        cluster.require_command("accept-data-loss", "--index", "parcels", "--shard", 0, "--node", cluster.list_live_nodes()[0].name, "--allow-empty-primary")
        log_line(cluster.send_request("DELETE", "/parcels/_doc/1?timeout=40s", None, 50))
        if not is_control:
            cluster.print_command("import", "--index", "parcels", path+"0")
        cluster.print_command("import", "--index", "parcels", path+"1")
        return cluster.require_success("GET", "/parcels/_doc/2")["_source"] != {"v": 2}


run_repro(run_scenario)

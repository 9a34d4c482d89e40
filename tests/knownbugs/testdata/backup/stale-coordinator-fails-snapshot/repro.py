#!/usr/bin/env python3
"""Cuts the backup coordinator off from the controller and the other nodes while one shard has no primary. Runs in its own network namespace, for 6 minutes.
--control makes the same partition after the shard has its primary again."""
import os, subprocess, sys, time
sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
from cluster import Cluster, IS_CONTROL, log_message, run_reproduction, wait_until


def reproduce_bug():
    if not os.environ.get("IS_IN_NAMESPACE"):
        os.execvpe("unshare", ["unshare", "-n", sys.executable, *sys.argv], {**os.environ, "IS_IN_NAMESPACE": "1"})
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with Cluster(node_count=4) as cluster:
        cluster.require_success("PUT", "/_snapshot/backups", {"type": "fs", "settings": {"location": "backups", "max_snapshot_bytes_per_sec": "16kb"}})
        coordinator = cluster.find_coordinator("backups")
        cluster.require_success("PUT", f"/_syncset/nodes/{coordinator}/drain")  # It then holds no copy of scans.
        cluster.require_success("PUT", "/scans", {"settings": {"number_of_shards": 1, "number_of_replicas": 0}})
        cluster.write_documents("scans", 6200)
        primary = cluster.require_success("GET", "/_cat/shards/scans?format=json")[0]["node"]
        observer = next(name for name in cluster.nodes if name not in (coordinator, primary))

        def cut_coordinator():
            hosts = "{ " + ", ".join(cluster.get_host(name) for name in [*cluster.nodes, "c1"]) + " }"
            rules = f"table ip test {{ chain input {{ type filter hook input priority 0; ip saddr {cluster.get_host(coordinator)} ip daddr {hosts} drop; ip daddr {cluster.get_host(coordinator)} ip saddr {hosts} drop; }}; }}"
            subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)

        def get_snapshot():
            return cluster.require_success("GET", "/_snapshot/backups/monday", node=observer)["snapshots"][0]

        cluster.require_success("PUT", "/_snapshot/backups/monday")
        time.sleep(2)
        cluster.stop_process(primary)
        time.sleep(3)
        if not IS_CONTROL:
            cut_coordinator()
        cluster.start_process(primary)
        wait_until(lambda: cluster.require_success("GET", "/_cluster/health", node=observer)["status"] == "green", 30, "green health")
        log_message("the shard has a primary again")
        if IS_CONTROL:
            time.sleep(2)
            cut_coordinator()
        wait_until(lambda: get_snapshot()["state"] != "IN_PROGRESS", 420, "end of the snapshot", interval=2)
        snapshot = get_snapshot()
        log_message("expected SUCCESS, got", snapshot["state"], snapshot.get("reason"), "; health:", cluster.require_success("GET", "/_cluster/health", node=observer)["status"])
        return snapshot["state"] != "SUCCESS"


run_reproduction(reproduce_bug)

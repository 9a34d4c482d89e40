"""The leader's large packets are dropped, it appends a large entry, and the other four controllers restart. --control omits the entry."""
import os, subprocess, sys, time
sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
from cluster import Cluster, log_line, poll_until, run_repro


def run_scenario(is_control):
    with Cluster(controller_count=5) as cluster:
        cluster.start_cluster()
        time.sleep(2)
        leader = cluster.find_process(cluster.require_success("GET", "/_syncset/status")["leader"])
        rules = f"table ip fault {{ chain output {{ type filter hook output priority 0; ip saddr {leader.host} ip length > 1000 drop; }}; }}"
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
        if not is_control:
            properties = {os.urandom(8).hex(): {"type": "keyword"} for _ in range(200)}
            cluster.send_request("PUT", "/scans?timeout=100ms", {"mappings": {"properties": properties}}, timeout=0.15)
        followers = [controller for controller in cluster.controllers if controller is not leader]
        cluster.crash_processes(followers)
        time.sleep(2)
        for follower in followers:
            follower.start_process()

        def can_create_index():
            return cluster.send_request("PUT", f"/probe-{time.monotonic_ns()}?timeout=2s", {"settings": {"number_of_shards": 1}})[0] == 200

        has_leader = bool(poll_until(can_create_index, 30))
        log_line(f"has_leader={has_leader} with 4 of 5 controllers healthy")
        if not has_leader:
            leader.kill_process()
            log_line(f"has_leader={bool(poll_until(can_create_index, 10))} after {leader.name} was stopped")
        return not has_leader


run_repro(run_scenario)

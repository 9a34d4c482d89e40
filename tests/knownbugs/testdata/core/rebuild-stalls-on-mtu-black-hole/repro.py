#!/usr/bin/env python3
"""A full copy is never relayed around one link that drops only large packets, so the shard refuses writes.

--control drops nothing. --drop-all drops every packet on that link, which also passes.
--default-minimum uses min_in_sync_copies=2: writes work, and the shard keeps two copies.
"""
import os, shutil, subprocess, sys, time
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
from cluster import Cluster, build_rule, run_repro

OBSERVATION_SECONDS = 90


def reproduce(is_control):
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500"], check=True)
    # The small log makes the rebuild a snapshot transfer, as it is for any shard older than the log retention.
    with Cluster(flags={"node": ["--log-segment-size", "64KiB", "--log-retention-size", "128KiB"]}) as cluster:
        cluster.create_index("scans", number_of_shards=1, number_of_replicas=2, min_in_sync_copies=2 if "--default-minimum" in sys.argv else 3)
        for number in range(100):
            assert cluster.send_request("PUT", f"/scans/_doc/{number}", {"padding": os.urandom(10000).hex()})[0] == 201
        time.sleep(4)
        primary = cluster.get_primary("scans")
        replica = next(node for node in cluster.nodes if node is not primary)
        replica.stop()
        shutil.rmtree(replica.data_directory)
        if not is_control:
            action = "drop" if "--drop-all" in sys.argv else "ip length > 1400 drop"
            cluster.set_firewall_rules([build_rule([primary], [replica], action), build_rule([replica], [primary], action)])
        replica.start()
        time.sleep(3)
        deadline = time.time() + OBSERVATION_SECONDS
        while time.time() < deadline:
            status = cluster.send_request("PUT", "/scans/_doc/probe?timeout=2s", {"event": "arrived"})[0]
            if status in (200, 201) and cluster.is_green():
                return False
            time.sleep(0.2)
        print(cluster.run_command("status")[1])
        print(f"after {OBSERVATION_SECONDS} s: the copy is not rebuilt, write status={status}")
        return True


run_repro(reproduce)

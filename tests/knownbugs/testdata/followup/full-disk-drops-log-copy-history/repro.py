#!/usr/bin/env python3
"""The primary's disk is full for a few seconds while its shard uses a log copy. A later failure of that copy must stall writes only briefly."""
import os, re, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
import shutil, time
from cluster import Cluster, Process, poll_until, run_repro

MAX_STALL_DURATION = 30


def run_scenario(is_control):
    # A rebuild takes about two minutes at this rate. The writes since the failure of the two nodes have 3 MB.
    with Cluster(node_count=3, node_flags=["--recovery-rate", "1MiB", "--log-segment-size", "1MiB"]) as cluster:
        for node in cluster.nodes:
            cluster.mount_tmpfs(node.directory, "700m")
            node.directory = os.path.join(node.directory, "data")
        cluster.start_cluster()
        cluster.create_index("scans")
        cluster.write_documents("scans", map(str, range(10_000)), padding_size=15_000, batch_size=200)
        cluster.require_success("POST", "/scans/_forcemerge")
        primary_node = cluster.find_primary("scans")
        failed_nodes = [node for node in cluster.nodes if node is not primary_node]
        cluster.nodes += [Process(cluster, "node", f"n{number}", f"r{number}").start_process() for number in (4, 5)]
        cluster.wait_until_green()
        for node in failed_nodes:
            node.kill_process()
        cluster.write_documents("scans", (f"new-{number}" for number in range(3000)), padding_size=1000, batch_size=100)

        if not is_control:
            other_path = os.path.join(os.path.dirname(primary_node.directory), "other-file")
            with open(other_path, "wb") as file:  # This leaves less than the watermark of 70 MiB.
                os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(other_path).free - (30 << 20))
            time.sleep(4)
            os.remove(other_path)
        time.sleep(3)
        cluster.write_documents("scans", ["after-full-disk"])
        log_node = cluster.find_process(re.search(r"log copy on (n\d)", cluster.run_command("status")[1])[1])
        log_node.kill_process()
        start_time = time.monotonic()
        is_written = poll_until(lambda: primary_node.send_request("PUT", "/scans/_doc/last?timeout=1s", {})[0] in (200, 201), MAX_STALL_DURATION)
        duration = time.monotonic() - start_time
        cluster.print_command("status", line_count=20)
        return not is_written, f"writes {'resumed' if is_written else 'still fail'} {duration:.1f} s after the failure of the log copy"


run_repro(run_scenario)

#!/usr/bin/env python3
"""A write in flight during one node's restart must not get 500 before its timeout (W4). With --control, that node is paused instead."""
import os, sys
sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
import signal, threading, time
from cluster import Cluster, load_documents, run_repro, wait_until

ROUND_COUNT, WRITER_COUNT = 3, 8


def reproduce(is_control):
    with Cluster(node_count=4, controller_count=3, rack_count=4, flags={"node": ["--recovery-rate", "64KiB"]}) as cluster:
        gateway, early_failures, has_ended = cluster.gateways[0], [], threading.Event()
        cluster.create_index("scans", number_of_shards=1)
        load_documents(gateway, "scans", 16)
        # The engines now have flushed documents, and a rebuild is a table transfer, which lasts minutes at that rate.
        cluster.nodes[0].require_success("POST", "/scans/_forcemerge?timeout=60s")

        def write_documents():
            while not has_ended.is_set():
                start_time = time.monotonic()
                status, _ = gateway.send_request("POST", "/scans/_doc?timeout=30s", {"event": "sorted"})
                if status == 500 and time.monotonic() - start_time < 29:
                    early_failures.append(round(1000 * (time.monotonic() - start_time)))
        threads = [threading.Thread(target=write_documents, daemon=True) for _ in range(WRITER_COUNT)]
        for thread in threads:
            thread.start()
        primary, *replicas = cluster.list_members("scans")
        cluster.isolate_processes(replicas)
        wait_until(lambda: cluster.list_log_copy_nodes("scans"), 20, "a log copy")
        for _ in range(ROUND_COUNT):
            time.sleep(3)
            primary.send_signal(signal.SIGSTOP)
            time.sleep(0.05)
            if is_control:
                primary.send_signal(signal.SIGCONT)
            else:
                primary.stop_process()
                primary.start_process()
        time.sleep(4)
        has_ended.set()
        for thread in threads:
            thread.join()
        gateway.require_success("POST", "/scans/_doc", {"event": "sorted"})
        print(f"{len(early_failures)} responses 500 before timeout=30s, expected none; latencies in ms: {early_failures[:8]}")
        return bool(early_failures)


run_repro(reproduce)

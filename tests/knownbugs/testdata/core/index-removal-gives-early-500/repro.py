#!/usr/bin/env python3
"""Writes through a name that an alias takes over must not get 500 before their timeout (W4). With --control, the alias moves and no index is removed."""
import os, sys
sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
import threading, time
from cluster import Cluster, run_repro

ROUND_COUNT, WRITER_COUNT = 15, 16


def swap_index(cluster, number, is_control):
    """Follows the manual: it blocks the old index's writes, and then gives its name to the new index. Returns the early 500s."""
    node, name, early_failures, has_ended = cluster.nodes[0], f"scans-{number}", [], threading.Event()
    old_index, new_index = f"old-{number}" if is_control else name, f"new-{number}"
    for index in (old_index, new_index):
        cluster.create_index(index, number_of_shards=2)
    if is_control:
        node.require_success("PUT", f"/{old_index}/_alias/{name}")

    def write_documents():
        while not has_ended.is_set():
            start_time = time.monotonic()
            status, body = cluster.send_request("POST", f"/{name}/_doc?timeout=30s", {"event": "sorted"})
            if status == 500 and time.monotonic() - start_time < 29:
                early_failures.append((round(1000 * (time.monotonic() - start_time)), body["error"]["type"]))
    threads = [threading.Thread(target=write_documents) for _ in range(WRITER_COUNT)]
    for thread in threads:
        thread.start()
    try:
        time.sleep(0.2)
        if not node.require_success("PUT", f"/{old_index}/_block/write")["acknowledged"]:
            raise RuntimeError(f"the write block of index={old_index} was not acknowledged")
        time.sleep(0.2)  # Every write from now on started after the block, so the old index cannot apply it.
        removal = {"remove": {"index": old_index, "alias": name}} if is_control else {"remove_index": {"index": old_index}}
        node.require_success("POST", "/_aliases", {"actions": [removal, {"add": {"index": new_index, "alias": name}}]})
        time.sleep(0.2)
    finally:
        has_ended.set()
        for thread in threads:
            thread.join()
    return early_failures


def reproduce(is_control):
    with Cluster(node_count=3, controller_count=3) as cluster:
        failures = [swap_index(cluster, number, is_control) for number in range(ROUND_COUNT)]
        print(f"{sum(map(bool, failures))} of {ROUND_COUNT} swaps gave {sum(map(len, failures))} responses 500 before timeout=30s, expected none; (ms, type): {sum(failures, [])[:3]}")
        return any(failures)


run_repro(reproduce)

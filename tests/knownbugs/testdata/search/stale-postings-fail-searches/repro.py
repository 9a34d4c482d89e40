#!/usr/bin/env python3
"""The ten oldest parcels with a status must be found within the default timeout, however many parcels had that status earlier."""

import os
import sys
from concurrent.futures import ThreadPoolExecutor

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
import time
from cluster import Cluster, run_reproduction, wait_until

PARCEL_COUNT, BATCH_SIZE = int(os.environ.get("PARCEL_COUNT", 2_600_000)), 5_000
# The parcels of the last batch stay in transit.
DELIVERED_COUNT = PARCEL_COUNT - BATCH_SIZE


def format_parcel_id(number):
    return f"P{number * 2654435761 % 10 ** 10:010}"


def write_batch(node, first_number, status, has_scans):
    lines = []
    for number in range(first_number, first_number + BATCH_SIZE):
        routing = format_parcel_id(number)
        lines.append(f'{{"index":{{"_id":"state","routing":"{routing}"}}}}\n{{"status":"{status}","time":{1767000000000 + 1000 * number}}}\n')
        if has_scans:
            lines.append(f'{{"index":{{"_id":"scan1","routing":"{routing}"}}}}\n{{"details":"{os.urandom(200).hex()}"}}\n')
    body = "".join(lines)
    wait_until(lambda: node.send_request("POST", "/parcels/_bulk?timeout=30s&filter_path=errors", body) == (200, {"errors": False}), 90, "a _bulk without errors")


def wait_for_idle_cpu(node):
    """Waits up to 40 s for the end of flushes and merges."""
    def is_idle():
        start_seconds = node.read_cpu_seconds()
        time.sleep(3)
        return node.read_cpu_seconds() - start_seconds < 0.3
    return bool(wait_until(is_idle, 40))


def detect_bug(is_control):
    with Cluster(node_count=1, controller_count=1, memory_budget="1GiB") as cluster:
        node = cluster.nodes[0]
        node.environment = {"GOMAXPROCS": "4"}
        cluster.start_cluster()
        node.require_success("PUT", "/parcels", {
            "settings": {"number_of_shards": 4, "number_of_replicas": 0, "index.indexed_fields": ["status,time"]},
            "mappings": {"properties": {"status": {"type": "keyword"}, "time": {"type": "date"}}}})
        # The control has as many writes and the same final documents, but its delivered parcels had another status before.
        earlier_status = "registered" if is_control else "in_transit"
        with ThreadPoolExecutor(3) as executor:
            list(executor.map(lambda number: write_batch(node, number, earlier_status, True), range(0, DELIVERED_COUNT, BATCH_SIZE)))
            write_batch(node, DELIVERED_COUNT, "in_transit", True)
            list(executor.map(lambda number: write_batch(node, number, "delivered", False), range(0, DELIVERED_COUNT, BATCH_SIZE)))
        print(f"parcel_count={PARCEL_COUNT} in_transit_count={BATCH_SIZE} is_node_idle={wait_for_idle_cpu(node)}")

        search = {"query": {"term": {"status": "in_transit"}}, "sort": [{"time": "asc"}], "size": 10, "track_total_hits": False}
        expected_routings, has_bug = [format_parcel_id(DELIVERED_COUNT + offset) for offset in range(10)], False
        for _ in range(2):
            start_time, start_cpu_seconds = time.monotonic(), node.read_cpu_seconds()
            status, response = node.send_request("POST", "/parcels/_search", search)
            duration = time.monotonic() - start_time
            wait_for_idle_cpu(node)
            print(f"status={status} after {duration:.2f} s, cpu_seconds={node.read_cpu_seconds() - start_cpu_seconds:.1f}", response["error"]["reason"] if status >= 400 else "")
            # The first search may index the write buffers, so only the last one decides.
            has_bug = status != 200 or [hit["_routing"] for hit in response["hits"]["hits"]] != expected_routings
        return has_bug


run_reproduction(detect_bug)

#!/usr/bin/env python3
"""One lookup in a secondary index must not make an otherwise idle cluster refuse the writes of another index."""

import os
import sys
import threading

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
import time
from cluster import Cluster, HarnessError, run_reproduction, wait_until

DOCUMENT_COUNT, BATCH_SIZE = int(os.environ.get("DOCUMENT_COUNT", 1_200_000)), 5_000
ENTRIES = ["order", "depot,time", "event,time", "scanner,time", "customer,time", "depot,event,time", "customer,event,time", "time"]


def build_batch(first_number):
    """No document has an array or a long value."""
    return "".join(f'{{"index":{{"_id":"{os.urandom(18).hex()}","routing":"P{number // 5:010}"}}}}\n{{"order":"A-{number // 5}","depot":"d{number % 150}",'
                   f'"event":"arrived","scanner":"s{number % 20_000}","customer":"c{number % 5_000}","time":{1767000000000 + number}}}\n'
                   for number in range(first_number, first_number + BATCH_SIZE))


def detect_bug(is_control):
    with Cluster(node_count=3, controller_count=1, memory_budget="1GiB") as cluster:
        cluster.start_cluster()
        node = cluster.nodes[0]
        properties = {name: {"type": "keyword"} for name in ("order", "depot", "event", "scanner", "customer")} | {"time": {"type": "date"}}
        node.require_success("PUT", "/other", {"settings": {"number_of_shards": 3}})
        node.require_success("PUT", "/scans", {"settings": {"number_of_shards": 12, "index.indexed_fields": ENTRIES}, "mappings": {"properties": properties}})
        cluster.wait_for_green()
        for first_number in range(0, DOCUMENT_COUNT, BATCH_SIZE):
            body = build_batch(first_number)
            wait_until(lambda: node.send_request("POST", "/scans/_bulk?filter_path=errors", body) == (200, {"errors": False}), 90, "a _bulk without errors")
        time.sleep(5)
        is_stopped, results = threading.Event(), []

        def write_documents():
            while not is_stopped.is_set():
                start_time = time.monotonic()
                results.append((node.send_request("POST", "/other/_doc", {"event": "arrived"})[0], start_time, time.monotonic()))
                time.sleep(0.1)
        writer = threading.Thread(target=write_documents, daemon=True)
        writer.start()
        time.sleep(3)
        if not results or any(status != 201 for status, _, _ in results):
            raise HarnessError(f"writes failed before the search: {results}")
        # The control's search has the same hits, but finds them by their routing value.
        query = {"term": {"_routing": f"P{77:010}"}} if is_control else {"term": {"order": "A-77"}}
        status, response = node.send_request("POST", "/scans/_search?timeout=30s", {"query": query})
        print(f"search: status={status} took={response.get('took')} ms total={response.get('hits', {}).get('total')}")
        time.sleep(15)
        is_stopped.set()
        writer.join()
        success_times = [end_time for status, _, end_time in results if status == 201] + [time.monotonic()]
        refusal_statuses = [status for status, _, _ in results if status != 201]
        print(f"refusals={refusal_statuses} longest_time_without_a_write={max(later - earlier for earlier, later in zip(success_times, success_times[1:])):.1f} s")
        return bool(refusal_statuses)


run_reproduction(detect_bug)

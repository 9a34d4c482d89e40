#!/usr/bin/env python3
"""A bulk load into an index with indexed arrays must neither make healthy disks count as stalled, nor stop the writes of another index."""

import os
import sys
import threading

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
import random, time
from cluster import Cluster, run_reproduction

DOCUMENT_COUNT, BATCH_SIZE, MAX_GAP_SECONDS = int(os.environ.get("DOCUMENT_COUNT", 800_000)), 2_000, 6
VALUES = [f'"t{number}"' for number in range(500)]


def build_batch(first_number):
    """Each document has 10 tags and 6 depots, and so 77 postings, of which no entry has more than 60."""
    return "".join(f'{{"index":{{"_id":"p{number}"}}}}\n{{"status":"s{number % 5}","time":{1767000000000 + number},'
                   f'"tags":[{",".join(random.sample(VALUES, 10))}],"route":[{",".join(random.sample(VALUES, 6))}]}}\n'
                   for number in range(first_number, first_number + BATCH_SIZE))


def detect_bug(is_control):
    with Cluster(node_count=3, controller_count=1, memory_budget="512MiB") as cluster:
        cluster.start_cluster()
        gateway = cluster.start_gateway()
        gateway.require_success("PUT", "/scans", {"settings": {"number_of_shards": 3}})
        # The control stores the same documents and postings on the same nodes, in write buffers of 1/48 of the size.
        gateway.require_success("PUT", "/parcels", {
            "settings": {"number_of_shards": 48 if is_control else 1, "index.indexed_fields": ["tags,time", "route,time", "status,time", "tags,route"]},
            "mappings": {"properties": {"tags": {"type": "keyword"}, "route": {"type": "keyword"}, "status": {"type": "keyword"}, "time": {"type": "date"}}}})
        cluster.wait_for_green()
        is_stopped, success_times, refusal_statuses = threading.Event(), [time.monotonic()], []

        def write_scans():
            while not is_stopped.is_set():
                status, _ = gateway.send_request("POST", "/scans/_doc", {"event": "arrived"})
                if status == 201:
                    success_times.append(time.monotonic())
                else:
                    refusal_statuses.append(status)
                time.sleep(0.1)
        writer = threading.Thread(target=write_scans, daemon=True)
        writer.start()
        deadline = time.monotonic() + 130
        for first_number in range(0, DOCUMENT_COUNT, BATCH_SIZE):  # One client, with one request at a time.
            body = build_batch(first_number)
            while time.monotonic() < deadline and gateway.send_request("POST", "/parcels/_bulk?filter_path=errors", body) != (200, {"errors": False}):
                time.sleep(1)
            if time.monotonic() >= deadline:
                break
        time.sleep(10)
        is_stopped.set()
        writer.join()
        success_times.append(time.monotonic())

        gap_seconds = max(later - earlier for earlier, later in zip(success_times, success_times[1:]))
        verdicts = [line.partition("msg=")[2] for line in cluster.controllers[0].read_log().splitlines() if "stalled disk" in line]
        terms = gateway.require_success("GET", "/_cat/shards/scans?format=json&h=shard,primary_term")
        print(f"sent_document_count={first_number + BATCH_SIZE} refusals_of_scans={refusal_statuses} longest_time_without_a_scan={gap_seconds:.1f} s")
        print(f"verdicts={verdicts} highest_primary_term_of_scans={max(int(row['primary_term']) for row in terms)}")
        return bool(verdicts) or gap_seconds > MAX_GAP_SECONDS


run_reproduction(detect_bug)

#!/usr/bin/env python3
"""A search within the documented limits on sources must not get a 400 because one of its hits is overwritten meanwhile."""

import os
import sys
import collections
import threading

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
import random, time
from cluster import Cluster, run_reproduction

DOCUMENT_COUNT, PAGE_START, PAGE_SIZE = 15_000, 4_900, 100


def build_source(number):
    return {"depot": "oslo", "arrival": number, "details": "x" * 8_000}


def detect_bug(is_control):
    with Cluster(node_count=3, controller_count=1, memory_budget="1GiB") as cluster:
        cluster.start_cluster()
        node = cluster.nodes[0]
        # Each of the 30 shards has about 4 MB of sources in all. The page has 0.8 MB, and 40 MB with the hits that it skips.
        node.require_success("PUT", "/parcels", {"settings": {"number_of_shards": 30, "index.indexed_fields": ["depot,arrival"]},
                                                 "mappings": {"properties": {"depot": {"type": "keyword"}, "arrival": {"type": "long"}}}})
        cluster.wait_for_green()
        node.index_documents("parcels", ((f"p{number}", None, build_source(number)) for number in range(DOCUMENT_COUNT)), batch_size=500)
        is_stopped = threading.Event()

        def overwrite_documents():
            """Stores the same source again. The control selects documents after the page."""
            while not is_stopped.is_set():
                number = PAGE_START + random.randrange(PAGE_SIZE) + (5_000 if is_control else 0)
                node.send_request("PUT", f"/parcels/_doc/p{number}", build_source(number))
                time.sleep(0.02)
        writer = threading.Thread(target=overwrite_documents, daemon=True)
        writer.start()
        search = {"query": {"term": {"depot": "oslo"}}, "sort": ["arrival", "_id"], "from": PAGE_START, "size": PAGE_SIZE}
        status_counts, refusal = collections.Counter(), None
        for _ in range(30):
            status, response = node.send_request("POST", "/parcels/_search", search)
            status_counts[status] += 1
            if status == 400:
                refusal = response["error"]["reason"]
            elif status == 200 and [hit["_id"] for hit in response["hits"]["hits"]] != [f"p{PAGE_START + offset}" for offset in range(PAGE_SIZE)]:
                refusal = "wrong hits"
        is_stopped.set()
        writer.join()
        print(f"status_counts={dict(status_counts)} refusal={refusal}")
        return refusal is not None


run_reproduction(detect_bug)

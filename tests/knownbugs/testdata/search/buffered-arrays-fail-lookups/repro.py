#!/usr/bin/env python3
"""A lookup of 500 order references, which match 500 documents, must succeed while recently written documents have small arrays."""

import os
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
import random, time
from cluster import Cluster, run_reproduction

DOCUMENT_COUNT, TERM_COUNT = 400_000, 500


def build_document(number):
    return f"scan{number}", None, {"order_reference": [f"{prefix}-{number}" for prefix in "ABC"], "event": "arrived"}


def detect_bug(is_control):
    with Cluster(node_count=1, controller_count=1, memory_budget="1GiB") as cluster:
        cluster.start_cluster()
        node = cluster.nodes[0]
        node.require_success("PUT", "/scans", {"settings": {"number_of_shards": 4, "number_of_replicas": 0, "index.indexed_fields": ["order_reference"]},
                                               "mappings": {"properties": {"order_reference": {"type": "keyword"}}}})
        node.index_documents("scans", map(build_document, range(DOCUMENT_COUNT)), batch_size=5_000)
        if is_control:  # This moves the same documents from the write buffers to tables.
            node.require_success("POST", "/scans/_forcemerge")
        references = [f"B-{number}" for number in random.sample(range(DOCUMENT_COUNT), TERM_COUNT)]
        has_bug = False
        for _ in range(3):
            start_time = time.monotonic()
            status, response = node.send_request("POST", "/scans/_count?timeout=30s", {"query": {"terms": {"order_reference": references}}})
            print(f"status={status} after {time.monotonic() - start_time:.2f} s:", response["count"] if status == 200 else response["error"]["reason"][:110])
            has_bug = has_bug or status != 200 or response["count"] != TERM_COUNT
        return has_bug


run_reproduction(detect_bug)

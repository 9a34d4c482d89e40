#!/usr/bin/env python3
"""Documents that are readable after an acknowledged `retention: null` are removed when two replicas return.

--longer sets retention=90d instead of null. --control leaves the replicas running, so the documents expire before the change.
"""
import os, sys, time
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
from cluster import Cluster, run_repro, wait_until

DOCUMENT_COUNT = 100


def count_documents(node):
    status, body = node.send_request("POST", "/scans/_mget", {"ids": [str(number) for number in range(DOCUMENT_COUNT)]})
    assert status == 200, body
    return sum(document["found"] for document in body["docs"])


def reproduce(is_control):
    with Cluster(gateway_count=0) as cluster:
        cluster.create_index("scans", number_of_shards=1, number_of_replicas=2, retention="10s")
        primary = cluster.get_primary("scans")
        replicas = [] if is_control else [node for node in cluster.nodes if node is not primary]
        lines = [line for number in range(DOCUMENT_COUNT) for line in ({"create": {"_id": str(number)}}, {"number": number})]
        assert not primary.send_request("POST", "/scans/_bulk", lines)[1]["errors"]
        time.sleep(3)
        for node in replicas:
            node.stop()
        time.sleep(12)
        settings = {"index.retention": "90d" if "--longer" in sys.argv else None, "index.deletion_protection": True}
        response = primary.send_request("PUT", "/scans/_settings", settings)
        assert response == (200, {"acknowledged": True}), response
        time.sleep(10)
        count_after_change = count_documents(primary)
        for node in replicas:
            node.start()
        wait_until(cluster.is_green, 60, "green health")
        final_count = count_documents(primary)
        print(f"settings={settings}: {count_after_change} documents 10 s after the acknowledgement, {final_count} with green health")
        return final_count < count_after_change


run_repro(reproduce)

"""The flush reserve omits the postings, so expired tables stay on a disk that another program has filled.

It mounts a tmpfs. The other program writes once.
--control: the secondary index has no array field.
"""
import json
import os
import random
import shutil
import sys
import time

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
from cluster import Cluster, HarnessError, run_reproduction, wait_until

MAPPINGS = {"properties": {"parcels": {"type": "keyword"}, "depot": {"type": "keyword"}, "time": {"type": "date"}}}
OLD_COUNT, RECENT_COUNT, AGE_GAP_SECONDS, RESUME_TIMEOUT = 1500, 6000, 30, 60


def build_recent_source():
    return {"depot": "Oslo", "time": 1767795300000 + random.randrange(10**9), "parcels": [f"P{random.randrange(10**8):08}" for _ in range(100)]}


def fill_disk(path):
    with open(path, "ab", buffering=0) as file:
        try:
            while True:
                file.write(bytes(1 << 20))
        except OSError:
            pass


def run_scenario(is_control):
    with Cluster(node_count=1) as cluster:
        node = cluster.nodes[0]
        cluster.mount_tmpfs(node, "1g")
        cluster.start()
        settings = {"number_of_shards": 1, "number_of_replicas": 0, "retention": "90d", "index.indexed_fields": ["depot,time" if is_control else "parcels,time"]}
        node.require_success("PUT", "/scans", {"settings": settings, "mappings": MAPPINGS})
        cluster.wait_until_green()
        for offset in range(0, OLD_COUNT, 50):
            node.index_documents("scans", {f"old-{offset + i}": {"image": os.urandom(75000).hex()} for i in range(50)})
        node.force_merge("scans")
        time.sleep(AGE_GAP_SECONDS)
        for offset in range(0, RECENT_COUNT, 500):
            node.index_documents("scans", {f"recent-{offset + i}": build_recent_source() for i in range(500)})
        time.sleep(2)
        print("flush-reserve MiB:", [os.path.getsize(path) >> 20 for path in node.list_files("flush-reserve")])
        fill_disk(os.path.join(node.data_directory, "file-of-another-program"))
        wait_until(lambda: node.send_request("PUT", "/scans/_doc/probe?timeout=200ms", {})[0] == 429, 10, "refusal of writes")

        def count_documents():
            return node.require_success("GET", "/scans/_count")["count"]

        # The old documents expire. The longer retention then keeps the recent ones, as if they were days younger.
        node.require_success("PUT", "/scans/_settings", {"index.retention": f"{AGE_GAP_SECONDS - 5}s"})
        wait_until(lambda: count_documents() <= RECENT_COUNT + 1, 15, "expiry of the old documents")
        node.require_success("PUT", "/scans/_settings", {"index.retention": "1d"})
        if count_documents() < RECENT_COUNT:
            raise HarnessError("recent documents have expired")
        start_time = time.monotonic()
        has_resumed = wait_until(lambda: node.send_request("PUT", "/scans/_doc/probe?timeout=1s", {})[0] in (200, 201), RESUME_TIMEOUT, interval=1)
        print(cluster.get_status_text())
        print(json.dumps({"has_resumed": bool(has_resumed), "seconds": round(time.monotonic() - start_time), "count": count_documents(),
                          "table_mib": sum(map(os.path.getsize, node.list_files("engine/*.sst"))) >> 20, "free_mib": shutil.disk_usage(node.data_directory).free >> 20}))
        print("\n".join(line[:250] for line in node.read_output().splitlines() if "WARN" in line))
        return not has_resumed


run_reproduction(run_scenario)

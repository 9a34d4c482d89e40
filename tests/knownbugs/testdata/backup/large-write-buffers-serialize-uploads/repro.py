"""Two shards have 40 MB of buffered writes each. The throttled upload of one blocks a snapshot of the other to another repository.

--control: no throttled snapshot runs.
"""
import os, sys, time
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
from cluster import IS_CONTROL, Cluster, log_message, run_reproduction


def reproduce_bug():
    with Cluster(node_count=1, node_flags=["--memory-budget", "8GiB"]) as cluster:
        cluster.require_success("PUT", "/_snapshot/slow", {"type": "fs", "settings": {"location": "slow", "max_snapshot_bytes_per_sec": "50kb"}})
        cluster.require_success("PUT", "/_snapshot/fast", {"type": "fs", "settings": {"location": "fast"}})
        for index in ("throttled", "unthrottled"):
            cluster.require_success("PUT", "/" + index, {"settings": {"number_of_shards": 1, "number_of_replicas": 0}})
            cluster.write_documents(index, 4000, source_size=10000)
        if not IS_CONTROL:
            cluster.require_success("PUT", "/_snapshot/slow/monday", {"indices": "throttled"})
        time.sleep(2)
        status, response = cluster.send_request("PUT", "/_snapshot/fast/monday?wait_for_completion=true", {"indices": "unthrottled"}, timeout=20)
        log_message(f"expected status=200 within 20 s, got {status}", response)
        return status != 200


run_reproduction(reproduce_bug)

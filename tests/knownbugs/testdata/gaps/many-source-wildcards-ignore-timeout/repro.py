"""A search with 2,000 wildcards in its source filter has no response long after its timeout, on a document with 8 MB of member names.

--control: the filter has one wildcard.
"""
import os, sys, time
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
from cluster import Cluster, HarnessError, log_line, run_repro

CLIENT_TIMEOUT = 5


def run_scenario(is_control):
    with Cluster(node_count=1) as cluster:
        cluster.start_cluster()
        cluster.create_index("scans", replica_count=0)
        cluster.require_success("PUT", "/scans/_doc/1", {"a" * 20_000 + str(index): 1 for index in range(400)})
        patterns = ["*a" * (1 if is_control else 2000) + "z"]
        start_time = time.monotonic()
        status, response = cluster.send_request("POST", "/scans/_search?timeout=500ms", {"_source": {"excludes": patterns}}, CLIENT_TIMEOUT)
        elapsed_seconds = time.monotonic() - start_time
        log_line(f"timeout=500ms status={status} elapsed_seconds={elapsed_seconds:.1f} response={str(response)[:150]}")
        if status == 400:
            raise HarnessError(f"the search was refused: {response}")
        return status == 0 and elapsed_seconds >= CLIENT_TIMEOUT


run_repro(run_scenario)

"""A node misses 2% of a copy, and returns after the log was trimmed. It reads more than 30% of the copy before it is in sync.

--control: the log is not trimmed.
"""
import os, re, sys, time

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
from cluster import Cluster, log_line, run_repro

DOCUMENT_COUNT, MISSED_COUNT, DOCUMENT_SIZE, MAX_READ_FRACTION = 5000, 100, 8000, 0.3
RETENTION_FLAGS = ["--log-segment-size=128KiB", "--log-retention-size=256KiB"]


def run_scenario(is_control):
    with Cluster(node_flags=["--min-partition-size=2MiB", *([] if is_control else RETENTION_FLAGS)]) as cluster:
        cluster.start_cluster()
        cluster.create_index("scans")
        cluster.write_documents("scans", range(DOCUMENT_COUNT), DOCUMENT_SIZE, 100)
        cluster.require_success("POST", "/scans/_forcemerge")
        primary = cluster.find_primary("scans")
        target = next(node for node in cluster.nodes if node is not primary)
        target.kill_process()
        cluster.write_documents("scans", range(DOCUMENT_COUNT, DOCUMENT_COUNT + MISSED_COUNT), DOCUMENT_SIZE, 10)
        cluster.send_request("POST", "/scans/_flush")
        time.sleep(5)  # The log is trimmed meanwhile.
        target.start_process()
        cluster.wait_until_green()
        read_size = float(re.search(r'purpose="rebuild_read"[^ ]* (\S+)', target.send_request("GET", "/metrics")[1])[1])
        copy_size = target.send_request("GET", "/_syncset/nodes?local=true")[1]["nodes"][target.name]["copies"][0]["size_bytes"]
        log_line(f"read_fraction={read_size / copy_size:.2f}, expected at most {MAX_READ_FRACTION}")
        return read_size > MAX_READ_FRACTION * copy_size


run_repro(run_scenario)

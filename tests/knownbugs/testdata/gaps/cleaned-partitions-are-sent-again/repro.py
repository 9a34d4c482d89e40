"""A node misses 8% of a copy whose documents are often overwritten, and a deletion whose tombstone is purged before its return.
It receives more than 30% of the copy.

--control: no document is deleted.
"""
import os, random, sys, time

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
from cluster import Cluster, HarnessError, log_line, run_repro

DOCUMENT_COUNT, DOCUMENT_SIZE, OVERWRITE_PROBABILITY, MISSED_FRACTION, MAX_SENT_FRACTION = 10_000, 8000, 0.6, 0.08, 0.3
NODE_FLAGS = ["--min-partition-size=2MiB", "--log-segment-size=1MiB", "--log-retention-size=2MiB", "--log-retention-age=2s", "--tombstone-retention=1s"]


def generate_identifiers(overwrite_probability):
    generator, document_count = random.Random(1), 0
    while document_count < DOCUMENT_COUNT:
        if document_count > 0 and generator.random() < overwrite_probability:
            yield generator.randrange(document_count)
        else:
            yield document_count
            document_count += 1


def get_report(node):
    status, body = node.send_request("GET", "/_syncset/nodes?local=true")
    if status != 200:
        raise HarnessError(f"the report of node={node.name} has status={status}, expected 200")
    return body["nodes"][node.name]


def run_scenario(is_control):
    with Cluster(node_flags=NODE_FLAGS) as cluster:
        cluster.start_cluster()
        cluster.create_index("scans")
        identifiers, missed_count = list(generate_identifiers(OVERWRITE_PROBABILITY)), int(DOCUMENT_COUNT / (1 - OVERWRITE_PROBABILITY) * MISSED_FRACTION)
        cluster.write_documents("scans", identifiers[:-missed_count], DOCUMENT_SIZE, 100)
        time.sleep(3)  # The closed partitions are merged meanwhile.
        primary = cluster.find_primary("scans")
        target = next(node for node in cluster.nodes if node is not primary)
        target.kill_process()
        if not is_control:
            cluster.require_success("DELETE", "/scans/_doc/0")
        cluster.write_documents("scans", identifiers[-missed_count:], DOCUMENT_SIZE, 100)
        cluster.send_request("POST", "/scans/_flush")
        time.sleep(8)  # This exceeds --log-retention-age and --tombstone-retention.
        earlier_size = get_report(primary)["snapshot_bytes"]
        target.start_process()
        cluster.wait_until_green()
        report = get_report(primary)
        sent_fraction = (report["snapshot_bytes"] - earlier_size) / report["copies"][0]["size_bytes"]
        if sent_fraction == 0:
            raise HarnessError("the node has caught up from the log, expected a snapshot")
        log_line(f"sent_fraction={sent_fraction:.2f}, expected at most {MAX_SENT_FRACTION}")
        return sent_fraction > MAX_SENT_FRACTION


run_repro(run_scenario)

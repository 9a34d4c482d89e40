"""A gateway of a cloned cluster starts before the clone's nodes. A deletion through it removes the document from the original cluster.

--control: the clone's nodes register their addresses before the gateway starts.
"""
import os, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
from cluster import Cluster, Process, log_line, run_repro, wait_until

DOCUMENT_COUNT = 10


def run_scenario(is_control):
    with Cluster(node_flags=["--failure-timeout", "2s"]) as original, Cluster() as clone:
        original.start_cluster()
        original.create_index("scans")
        original.write_documents("scans", range(DOCUMENT_COUNT))
        for source, target in zip(original.processes, clone.processes):
            source.save_image()
            os.rename(source.directory + ".image", target.directory)
        original.controllers[0].stop_process()  # A controller does not start while the source of its directory is running.
        clone.controllers[0].start_process()
        clone.require_command("relocate-controllers", "--controllers", clone.get_controller_addresses())
        original.controllers[0].start_process()
        if is_control:
            for node in clone.nodes:
                node.start_process()
            clone.wait_until_green()
        gateway = Process(clone, "gateway", "g1").start_process()
        wait_until(lambda: gateway.send_request("GET", "/_cluster/health")[0] == 200, 20, "the start of the clone's gateway")
        status, _ = gateway.send_request("DELETE", "/scans/_doc/0")
        document_count = original.require_success("GET", "/scans/_count")["count"]
        log_line(f"DELETE through the clone's gateway: status={status}; the original has document_count={document_count}, expected {DOCUMENT_COUNT}")
        return document_count != DOCUMENT_COUNT


run_repro(run_scenario)

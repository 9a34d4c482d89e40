"""Restores a shard with three copies while one of the three nodes lacks the space for it.

With --control, that node's disk is large enough. The script mounts a tmpfs, so it needs its own mount namespace.
"""
import os, subprocess, sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
from cluster import Cluster, HarnessError, log_line, poll_until, run_repro

DOCUMENT_COUNT, PADDING_SIZE = 500, 80_000
# A node without access to the repository is excluded after about 35 s.
RESTORE_TIMEOUT = 60


def run_scenario(is_control):
    with Cluster(controller_count=1, controller_flags=["--rebuild-delay", "5s"]) as cluster:
        small_node = cluster.nodes[-1]
        os.mkdir(small_node.directory)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=512m", "tmpfs", small_node.directory], check=True)
        try:
            cluster.start_cluster()
            identifiers = [f"scan-{number}" for number in range(DOCUMENT_COUNT)]
            cluster.create_index("scans", shard_count=1, replica_count=0, min_in_sync_copies=1)
            for offset in range(0, DOCUMENT_COUNT, 100):
                cluster.write_documents("scans", identifiers[offset:offset + 100], PADDING_SIZE)
            cluster.require_success("PUT", "/_snapshot/backups", {"type": "fs", "settings": {"location": "backups"}})
            cluster.require_success("PUT", "/_snapshot/backups/first?wait_for_completion=true")
            cluster.require_success("DELETE", "/scans")
            cluster.create_index("empty", shard_count=1)
            cluster.require_success("POST", "/empty/_forcemerge")  # Erases the tables and log records of "scans".
            if not is_control:
                subprocess.run(["mount", "-o", "remount,size=36m", small_node.directory], check=True)
            cluster.require_success("POST", "/_snapshot/backups/first/_restore",
                                    {"indices": "scans", "index_settings": {"number_of_replicas": 2, "min_in_sync_copies": 2}})

            def is_restored():
                status, body = cluster.send_request("GET", "/scans/_count?timeout=1s")
                return status == 200 and body["count"] == DOCUMENT_COUNT

            if poll_until(is_restored, RESTORE_TIMEOUT, interval=0.5):
                log_line(f"the index serves all {DOCUMENT_COUNT} documents")
                return False
            output = cluster.print_command("status")[1]
            if small_node.name not in output or "the disk has room for" not in output:
                raise HarnessError(f"the restore exceeded timeout={RESTORE_TIMEOUT}s, but status does not name the disk of {small_node.name}")
            return True
        finally:
            small_node.kill_process()
            subprocess.run(["umount", "--lazy", small_node.directory], check=False)


run_repro(run_scenario)

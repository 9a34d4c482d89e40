"""A deleted document stays in the unwritten end of a reused log segment, through any number of reuses.

--control: the later writes are small documents, which overwrite the whole segment.
"""
import contextlib, glob, os, sys, time

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
from cluster import Cluster, log_line, read_file, run_repro

MARKER, RETENTION_AGE_SECONDS = "personal-data-" + os.urandom(16).hex(), 2


def run_scenario(is_control):
    with Cluster(node_count=1, node_flags=["--log-segment-size", "16MiB", "--log-retention-age", f"{RETENTION_AGE_SECONDS}s", "--log-retention-size", "40MiB"]) as cluster:
        cluster.start_cluster()
        cluster.create_index("scans", replica_count=0)

        def list_segments():
            return sorted(glob.glob(os.path.join(cluster.nodes[0].directory, "log", "*.log")))

        def get_newest_sequence_number():
            return int(os.path.basename(list_segments()[-1])[:8], 16)

        def write_segments(segment_count):
            last_number, document_size = get_newest_sequence_number() + segment_count, 20_000 if is_control else 3_000_000
            while get_newest_sequence_number() < last_number:
                for index in range(max(1, 1_000_000 // document_size)):
                    cluster.require_success("PUT", f"/scans/_doc/other-{index}", {"text": "y" * document_size})
                cluster.require_success("POST", "/scans/_forcemerge?flush=false")  # The oldest segment is then flushed, as with the default retention.

        while get_newest_sequence_number() < 9:
            cluster.require_success("PUT", "/scans/_doc/customer", {"name": MARKER, "text": "x" * 50_000})
        cluster.require_success("DELETE", "/scans/_doc/customer")
        write_segments(2)
        time.sleep(RETENTION_AGE_SECONDS + 3)
        write_segments(12)
        marked_paths = []
        for path in list_segments():
            with contextlib.suppress(FileNotFoundError):  # Recycling has renamed it.
                if MARKER.encode() in read_file(path):
                    marked_paths.append(path)
        log_line(f"14 segments after its deletion, the document is in {marked_paths}, expected in none")
        return bool(marked_paths)


run_repro(run_scenario)

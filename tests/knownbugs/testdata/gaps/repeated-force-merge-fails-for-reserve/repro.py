"""A _forcemerge lacks disk space, the operator frees enough, and the next _forcemerge fails only because of flush-reserve.

--control omits the first _forcemerge.
"""
import base64, os, sys, time
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
from cluster import Cluster, HarnessError, log_line, run_repro

MIB = 1 << 20


def write_mebibytes(cluster, document_count):
    for number in range(document_count):
        cluster.require_success("PUT", f"/scans/_doc/{number}?timeout=60s", {"text": base64.b64encode(os.urandom(3 * MIB // 4)).decode()})


def force_merge(cluster, node, free_size):
    """Returns _shards of a _forcemerge that starts with free_size bytes free, including those of flush-reserve."""
    usage, reserve_path, other_path = os.statvfs(node.directory), node.directory + "/flush-reserve", node.directory + "/other"
    reserve_size = os.stat(reserve_path).st_blocks * 512 if os.path.exists(reserve_path) else 0
    with open(other_path, "ab") as other_file:
        other_size = other_file.tell() + usage.f_bavail * usage.f_bsize + reserve_size - free_size
        other_file.truncate(other_size)
        os.posix_fallocate(other_file.fileno(), 0, other_size)
    shards = cluster.require_success("POST", "/scans/_forcemerge")["_shards"]
    log_line(f"free_size={free_size // MIB} MiB, reserve_size={reserve_size // MIB} MiB: {shards}")
    return shards


def run_scenario(is_control):
    with Cluster(node_count=1) as cluster:
        node, failure_count = cluster.nodes[0], 0
        cluster.mount_tmpfs(node.directory, "600m")
        cluster.start_cluster()
        cluster.create_index("scans", replica_count=0)
        write_mebibytes(cluster, 100)
        cluster.require_success("POST", "/scans/_forcemerge")
        for _ in range(5):
            write_mebibytes(cluster, 1)
            if not is_control:
                if not force_merge(cluster, node, 130 * MIB)["failed"]:
                    raise HarnessError("_forcemerge succeeded with free_size=130 MiB, expected a failure")
                os.truncate(node.directory + "/other", os.path.getsize(node.directory + "/other") - 20 * MIB)
            write_mebibytes(cluster, 20)
            time.sleep(1)
            failure_count += force_merge(cluster, node, 192 * MIB)["failed"]  # The watermark is 60 MiB, the flush 20 MiB and the merge 100 MiB.
            os.remove(node.directory + "/other")
            cluster.require_success("POST", "/scans/_forcemerge")
        return failure_count > 0


run_repro(run_scenario)

"""A node whose own writes have reached a quota deletes no expired table, so a shorter retention does not resume the writes.

It needs root, loop devices, mkfs.btrfs and btrfs. It runs up to ROUND_COUNT rounds of CLUSTER_COUNT independent clusters.
--control: the same limit is the size of a tmpfs, which df shows.
"""
import base64
import concurrent.futures
import os
import subprocess
import sys
import time

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
from cluster import Cluster, HarnessError, run_reproduction, wait_until

LIMIT, BATCH_SIZE, OLD_BATCH_COUNT = "300M", 100, 300
ROUND_COUNT, CLUSTER_COUNT, AGE_GAP_SECONDS, RESUME_TIMEOUT = 3, 3, 20, 60
WRITE_INTERVAL = float(os.environ.get("WRITE_INTERVAL", "0.01"))


def mount_with_quota(cluster, node):
    image_path, mount_point = node.data_directory + ".image", node.data_directory
    os.makedirs(mount_point)
    for command in (["truncate", "-s", "4g", image_path], ["mkfs.btrfs", "-q", image_path], ["mount", "-o", "loop,discard", image_path, mount_point]):
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    cluster.mount_points.append(mount_point)
    subprocess.run(["btrfs", "quota", "enable", mount_point], check=True)
    subprocess.run(["btrfs", "qgroup", "limit", LIMIT, mount_point], check=True)


def write_batch(node, size=BATCH_SIZE):
    """Returns the number of acknowledged documents."""
    body = "".join('{"index":{}}\n{"image":"' + base64.b64encode(os.urandom(3000)).decode() + '"}\n' for _ in range(size))
    status, result = node.send_request("POST", "/scans/_bulk?timeout=1s", body)
    return sum(item["index"]["status"] == 201 for item in result["items"]) if status == 200 else 0


def describe_node(node):
    sizes = {pattern: sum(map(os.path.getsize, node.list_files(pattern))) >> 20 for pattern in ("engine/*.sst", "log/*.log")}
    return f"count={node.require_success('GET', '/scans/_count')['count']}, MiB={sizes}"


def run_attempt(is_control):
    with Cluster(node_count=1) as cluster:
        node = cluster.nodes[0]
        if is_control:
            cluster.mount_tmpfs(node, LIMIT)
        else:
            mount_with_quota(cluster, node)
        cluster.start()
        cluster.create_index("scans", number_of_shards=1, number_of_replicas=0, retention="90d")
        old_count = sum(write_batch(node) for _ in range(OLD_BATCH_COUNT))
        if old_count < OLD_BATCH_COUNT * BATCH_SIZE // 2:
            raise HarnessError(f"old_count={old_count}, expected at least half of {OLD_BATCH_COUNT * BATCH_SIZE}")
        old_end_time = time.monotonic()
        time.sleep(AGE_GAP_SECONDS)
        recent_count, refusal_count = 0, 0
        while refusal_count < 8:
            acknowledged_count = write_batch(node)
            recent_count, refusal_count = recent_count + acknowledged_count, 0 if acknowledged_count else refusal_count + 1
            time.sleep(WRITE_INTERVAL)
        before = describe_node(node)

        # The old documents are due. The longer retention then keeps the recent ones, as if they were days younger.
        node.require_success("PUT", "/scans/_settings", {"index.retention": f"{int(time.monotonic() - old_end_time) - 5}s"})
        wait_until(lambda: node.require_success("GET", "/scans/_count")["count"] < recent_count + old_count // 2, 5)
        node.require_success("PUT", "/scans/_settings?timeout=2s", {"index.retention": "1d"})
        has_resumed = bool(wait_until(lambda: write_batch(node, 1), RESUME_TIMEOUT, interval=1))
        print(f"old={old_count}, recent={recent_count}; before: {before}; after: {describe_node(node)}; has_resumed={has_resumed}", flush=True)
        if not has_resumed:
            node.kill()
            node.start()
            print("has resumed after a restart:", bool(wait_until(lambda: write_batch(node, 1), 20, interval=1)), flush=True)
        return not has_resumed


def run_scenario(is_control):
    with concurrent.futures.ThreadPoolExecutor(CLUSTER_COUNT) as executor:
        return any(any(list(executor.map(run_attempt, [is_control] * CLUSTER_COUNT))) for _ in range(1 if is_control else ROUND_COUNT))


run_reproduction(run_scenario)

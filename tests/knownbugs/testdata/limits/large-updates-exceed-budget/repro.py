"""Small updates of 15 MiB documents on many shards take the nodes of a replicated cluster over --memory-budget."""
import collections, os, sys, time
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
from cluster import Cluster, MIB, base64, run_concurrently, run_repro, wait_until


BUDGET_MIB, SHARD_COUNT, CLIENT_COUNT = int(os.environ.get("BUDGET_MIB", 512)), 24, 48
MAX_UPDATE_COUNT = 60  # It bounds the disk usage to about 6 GB.


def check_bug(is_control):
    with Cluster(node_arguments=["--memory-budget", f"{BUDGET_MIB}MiB"], max_rss_mib=3500) as cluster:
        cluster.create_index("scans", SHARD_COUNT)
        document = b'{"state":0,"photo":"' + base64.b64encode(os.urandom((MIB if is_control else 15 * MIB) * 3 // 4)) + b'"}'
        for number in range(SHARD_COUNT):
            wait_until(lambda: cluster.send_request(cluster.nodes[0], "PUT", f"/scans/_doc/{number}", document)[0] in (200, 201), 30)
        print("peak_rss_mib after sequential writes:", [node.get_memory_mib() for node in cluster.nodes])
        statuses, numbers, deadline = collections.Counter(), iter(range(MAX_UPDATE_COUNT)), time.time() + 60

        def send_updates(client_number):
            for number in numbers:
                status = 429
                while status == 429 and time.time() < deadline:
                    status, _ = cluster.send_request(cluster.nodes[client_number % 3], "POST", f"/scans/_update/{number % SHARD_COUNT}?timeout=25s", {"doc": {"state": number + 1}})
                    statuses[status] += 1

        run_concurrently(send_updates, CLIENT_COUNT)
        peaks = [node.killed_at_rss_mib or node.get_memory_mib() for node in cluster.nodes]
        print(f"budget_mib={BUDGET_MIB} peak_rss_mib={peaks} statuses={dict(statuses)}")
        return max(peaks) > BUDGET_MIB


run_repro(check_bug)

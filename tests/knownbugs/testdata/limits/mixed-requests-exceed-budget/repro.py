"""Ordinary mixed requests for 15 MiB documents take the nodes of a replicated cluster over the default budget."""
import collections, os, random, sys, time
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
from cluster import Cluster, MIB, run_concurrently, run_repro


SHARD_COUNT, CLIENT_COUNT, DURATION = 24, 128, 25


def check_bug(is_control):
    with Cluster(node_arguments=["--log-retention-size", "128MiB"], max_rss_mib=3500) as cluster:
        cluster.create_index("scans", SHARD_COUNT)
        document = b'{"state":0,"text":"' + b"x" * (15 << 10 if is_control else 15 * MIB) + b'"}'
        for number in range(SHARD_COUNT):
            cluster.require_success("PUT", f"/scans/_doc/{number}?timeout=30s", document)
        statuses, deadline = collections.Counter(), time.time() + (8 if is_control else DURATION)
        update = '{"doc":{"state":1},"detect_noop":false}'

        def send_requests(client_number):
            while time.time() < deadline:
                number = random.randrange(SHARD_COUNT)
                request = [
                    ("POST", f"/scans/_update/{number}", update),
                    ("POST", f"/scans/_update/{number}?_source=true", update),
                    ("POST", "/scans/_bulk", "".join(f'{{"update":{{"_id":"{i}"}}}}\n{update}\n' for i in range(SHARD_COUNT))),
                    ("PUT", f"/scans/_doc/{number}", document),
                    ("GET", f"/scans/_doc/{number}"),
                    ("POST", "/scans/_mget", {"ids": [str((number + i) % SHARD_COUNT) for i in range(3)]}),
                    ("GET", "/scans/_search?size=3"),
                    ("GET", "/_syncset/changes/scans"),
                ][client_number % 8]
                statuses[cluster.send_request(random.choice(cluster.nodes), *request)[0]] += 1
                time.sleep(0.1)

        run_concurrently(send_requests, CLIENT_COUNT)
        peaks = [node.killed_at_rss_mib or node.get_memory_mib() for node in cluster.nodes]
        print(f"peak_rss_mib={peaks} statuses={dict(statuses)} node_down_count={cluster.controllers[0].read_log().count('kind=node_down')}")
        return max(peaks) > 1024


run_repro(check_bug)

"""Writes of disconnected clients keep the request budget while one shard is unavailable. --pipelined: the variant with wait_for_active_shards."""
import collections, os, sys, time
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
from cluster import Cluster, MIB, run_repro

import gzip


def check_bug(is_control):
    is_pipelined = "--pipelined" in sys.argv
    with Cluster(node_count=2) as cluster:
        node = cluster.nodes[0]
        cluster.create_index("degraded", shard_count=1, replica_count=1)
        if not is_control:
            cluster.nodes[1].kill()
            time.sleep(3)
        cluster.create_index("healthy", shard_count=1, replica_count=0)
        path = "/degraded/_bulk?timeout=10m" + "&wait_for_active_shards=all" * is_pipelined
        headers = {**cluster.build_headers(), "Content-Encoding": "gzip"}
        for body_size, request_count in [(32 * MIB, 6), (MIB, 40), (500, 1060), (2000, 40), (100, 25)]:
            is_bulk = body_size in (32 * MIB, 500)
            compressed = gzip.compress((b'{"create":{}}\n{}\n' if is_bulk else b"{}").rjust(body_size - 1))
            for _ in range(request_count):
                connection = cluster.open_connection(node)
                connection.request("POST", path if is_bulk else path.replace("_bulk", "_doc"), compressed, headers)
                time.sleep(0.005 + body_size / (64 * MIB))
                if is_pipelined:
                    connection.sock.send(b"\r\n")
                connection.close()
        time.sleep(20)
        statuses = collections.Counter(cluster.send_request(node, "PUT", f"/healthy/_doc/{i}", {"text": "x" * 100_000})[0] for i in range(20))
        print(f"write_statuses={dict(statuses)} small_write_status={cluster.send_request(node, 'PUT', '/healthy/_doc/1', {'text': 'x' * 300})[0]} is_ready={cluster.is_ready(node)}")
        return statuses[429] == 20


run_repro(check_bug)

"""Writes that are first sent after a restart of all nodes get 500 long before their timeout.

--control sends them after the cluster is healthy. The order of the registrations is a race, so the script makes up to 8 attempts."""
import collections, json, os, signal, sys, threading, time

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
from cluster import Cluster, log_line, run_repro


def run_attempt(is_control):
    with Cluster(3, 3, 3) as cluster:
        cluster.start_cluster()
        cluster.create_index("scans", shard_count=12)
        cluster.write_documents("scans", [f"old-{number}" for number in range(1000)])
        cluster.write_documents("scans", [f"older-{number}" for number in range(1000)])
        if "--flush" in sys.argv:
            cluster.require_success("POST", "/scans/_forcemerge")
        for process in cluster.processes:
            process.popen.send_signal(signal.SIGKILL if "--sigkill" in sys.argv else signal.SIGTERM)
        for process in cluster.processes:
            process.popen.wait()
        for process in cluster.processes:
            process.start_process()
        if is_control:
            cluster.wait_until_healthy()
        failed_items = []

        def send_bulk(node):
            lines = "".join(json.dumps({"create": {"_id": f"{node.name}-{number}"}}) + "\n{}\n" for number in range(100))
            status = -1
            while status in (-1, 503):  # The node is not listening, or not registered.
                time.sleep(0.01)
                start_time = time.monotonic()
                status, body = node.send_request("POST", "/scans/_bulk?timeout=30s", lines, 40)
            items = [item["create"] for item in body["items"]] if status == 200 else []
            log_line(f"{node}: {status} after {time.monotonic() - start_time:.2f} s, items: {dict(collections.Counter(item['status'] for item in items))}")
            failed_items.extend(item for item in items if item["status"] == 500)

        senders = [threading.Thread(target=send_bulk, args=(node,), daemon=True) for node in cluster.nodes]
        for sender in senders:
            sender.start()
        for sender in senders:
            sender.join(60)
        cluster.wait_until_healthy()
        if failed_items:
            documents = cluster.require_success("POST", "/scans/_mget", {"ids": [item["_id"] for item in failed_items]})["docs"]
            log_line(f"{failed_items[0]}; stored: {sum(document['found'] for document in documents)} of {len(documents)}")
        return bool(failed_items)


run_repro(lambda is_control: any(run_attempt(is_control) for _ in range(8)))

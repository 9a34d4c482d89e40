"""A create that its client abandoned at a paused node runs after the client's retry and an acknowledged delete.

--reset: the client resets the connection instead of closing it. --control: the first attempt is not sent.
"""
import http.client, signal, socket, struct, time
import os, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
from cluster import Cluster, HTTP_PORT, log_line, run_repro, wait_until


def run_scenario(is_control):
    with Cluster() as cluster:
        cluster.start_cluster()
        cluster.create_index("scans")
        paused_node = next(node for node in cluster.nodes if node is not cluster.find_primary("scans"))
        paused_node.send_signal(signal.SIGSTOP)
        time.sleep(0.5)  # On a busy machine, a thread can still answer a request after the signal.
        paths = [f"/scans/_create/scan-{index}?timeout=1s" for index in range(10)]
        connections = [http.client.HTTPConnection(paused_node.host, HTTP_PORT) for _ in ([] if is_control else paths)]
        for connection, path in zip(connections, paths):
            connection.request("PUT", path, "{}", {"Content-Type": "application/json"})
        time.sleep(2)
        for connection in connections:
            if "--reset" in sys.argv:
                connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            connection.close()
        for path in paths:
            cluster.require_success("PUT", path.replace("1s", "8s"), {})
            cluster.require_success("DELETE", path.replace("_create", "_doc"))
        log_line("document count after the deletes:", cluster.count_documents("scans"))
        time.sleep(3)
        paused_node.send_signal(signal.SIGCONT)
        time.sleep(4)
        document_count = wait_until(lambda: cluster.send_request("GET", "/scans/_count")[1], 10, "a count")["count"]
        log_line("document count after the node resumed:", document_count)
        return document_count > 0


run_repro(run_scenario)

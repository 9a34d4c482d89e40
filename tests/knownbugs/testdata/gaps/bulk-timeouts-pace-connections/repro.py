"""Clients abandon _bulk requests for an unavailable shard, and an overloaded node then admits about 100 connections per second.

Uploads to a healthy index and --max-queue-delay=1ms keep the node's limit on requests in flight active.
--control: those clients write single documents, whose responses have the status 503.
"""
import http.client, os, sys, threading, time

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
from cluster import HTTP_PORT, Cluster, HarnessError, log_line, run_repro

UPLOADER_COUNT, UPLOAD_SIZE, ABANDONING_CLIENT_COUNT, CLIENT_TIMEOUT_SECONDS = 8, 1000, 20, 0.3
BURST_COUNT, BURST_SIZE, MIN_CONNECTION_RATE, BULK_ITEM = 3, 150, 150, '{"index":{}}\n{}\n'


def start_clients(client_count, node, path, body, timeout):
    """A client reconnects only after a failure, whose status is 0. Returns the list that receives the statuses."""
    statuses = []

    def send_requests():
        connection = http.client.HTTPConnection(node.host, HTTP_PORT, timeout=timeout)
        while node.is_running():
            try:
                connection.request("POST", path, body, {"Content-Type": "application/json"})
                response = connection.getresponse()
                response.read()
                statuses.append(response.status)
            except (OSError, http.client.HTTPException):
                connection.close()
                statuses.append(0)

    for _ in range(client_count):
        threading.Thread(target=send_requests, daemon=True).start()
        time.sleep(CLIENT_TIMEOUT_SECONDS / client_count)
    return statuses


def measure_connection_rate(node):
    """Sends one burst after a pause, because a continuous stream of fast responses would end the pacing."""
    time.sleep(1)
    start_time, connections = time.monotonic(), [http.client.HTTPConnection(node.host, HTTP_PORT, timeout=20) for _ in range(BURST_SIZE)]
    for connection in connections:
        connection.request("GET", "/")
    for connection in connections:
        connection.getresponse().read()
        connection.close()
    return round(BURST_SIZE / (time.monotonic() - start_time))


def run_scenario(is_control):
    with Cluster(node_count=2, node_flags=["--max-queue-delay=1ms"]) as cluster:
        cluster.start_cluster()
        cluster.create_index("unavailable", replica_count=0)
        cluster.find_primary("unavailable").kill_process()
        node = cluster.list_live_nodes()[0]
        time.sleep(2)  # This exceeds --failure-timeout, so the next index is placed on the live node.
        cluster.require_success("PUT", "/healthy", {"settings": {"number_of_shards": 8, "number_of_replicas": 0}})
        upload_statuses = start_clients(UPLOADER_COUNT, node, "/healthy/_bulk?filter_path=errors", BULK_ITEM * UPLOAD_SIZE, 15)
        path, body = ("_doc", "{}") if is_control else ("_bulk", BULK_ITEM)
        abandoned_statuses = start_clients(ABANDONING_CLIENT_COUNT, node, f"/unavailable/{path}?timeout=500ms", body, CLIENT_TIMEOUT_SECONDS)
        connection_rates = [measure_connection_rate(node) for _ in range(BURST_COUNT)]
        if 200 not in upload_statuses or 0 not in abandoned_statuses:
            raise HarnessError(f"upload_statuses={set(upload_statuses)} and abandoned_statuses={set(abandoned_statuses)}, expected 200 and timeouts")
        log_line(f"connection_rates={connection_rates} per second beside {len(upload_statuses)} uploads, expected at least {MIN_CONNECTION_RATE}")
        return min(connection_rates) < MIN_CONNECTION_RATE


run_repro(run_scenario)

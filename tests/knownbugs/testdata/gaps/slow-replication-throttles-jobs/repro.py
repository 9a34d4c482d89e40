"""Replication always takes 30 ms, and a few writes per second then hold a backup near 16 MiB/s on idle disks and links.

A proxy in front of each node's transport port adds the delay.
--control: the nodes have --max-queue-delay=200ms.
"""
import os, socket, sys, threading, time
from queue import SimpleQueue

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
from cluster import TRANSPORT_PORT, Cluster, HarnessError, log_line, run_repro

PROXY_PORT, ONE_WAY_DELAY_SECONDS, DOCUMENT_COUNT, DOCUMENT_SIZE, MIN_MIB_PER_SECOND = TRANSPORT_PORT + 1, 0.015, 1500, 100_000, 24


def start_thread(function, *arguments):
    threading.Thread(target=function, args=arguments, daemon=True).start()


def receive_chunks(source, chunks):
    try:
        while data := source.recv(1 << 20):
            chunks.put((time.monotonic() + ONE_WAY_DELAY_SECONDS, data))
    except OSError:
        pass  # A reset ends the connection like an end of file.
    chunks.put(None)


def forward_chunks(source, target):
    chunks = SimpleQueue()
    target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    start_thread(receive_chunks, source, chunks)
    try:
        for send_time, data in iter(chunks.get, None):
            time.sleep(max(0, send_time - time.monotonic()))
            target.sendall(data)
        target.shutdown(socket.SHUT_WR)
    except OSError:
        source.close()


def serve_proxy(listener, host):
    while True:
        client = listener.accept()[0]
        try:
            server = socket.create_connection((host, TRANSPORT_PORT))
        except OSError:
            client.close()
            continue
        start_thread(forward_chunks, client, server)
        start_thread(forward_chunks, server, client)


def write_continuously(node, statuses):
    while node.is_running():
        statuses.append(node.send_request("POST", "/live/_doc", {})[0])


def run_scenario(is_control):
    with Cluster(node_count=2, node_flags=["--max-queue-delay=200ms"] if is_control else []) as cluster:
        repository_directory = os.path.join(cluster.directory, "repository")
        os.mkdir(repository_directory)
        for node in cluster.nodes:
            node.flags = ["--transport-advertise", f"{node.host}:{PROXY_PORT}", "--repository-path", repository_directory]
            start_thread(serve_proxy, socket.create_server((node.host, PROXY_PORT)), node.host)
        cluster.start_cluster()
        cluster.create_index("scans", replica_count=0)
        cluster.create_index("live", shard_count=4, replica_count=1)
        cluster.write_documents("scans", range(DOCUMENT_COUNT), DOCUMENT_SIZE, 50)
        cluster.require_success("PUT", "/_snapshot/backups", {"type": "fs", "settings": {"location": repository_directory, "max_snapshot_bytes_per_sec": "200mb"}})
        statuses = []
        start_thread(write_continuously, cluster.find_primary("scans"), statuses)
        time.sleep(2)  # The pacer needs latency samples.
        start_time = time.monotonic()
        snapshot = cluster.require_success("PUT", "/_snapshot/backups/first?wait_for_completion=true", {"indices": "scans"})["snapshot"]
        duration = time.monotonic() - start_time
        if snapshot["state"] != "SUCCESS" or set(statuses) != {201}:
            raise HarnessError(f"state={snapshot['state']} and statuses={set(statuses)}, expected SUCCESS and 201")
        size = sum(os.path.getsize(os.path.join(directory, name)) for directory, _, names in os.walk(repository_directory) for name in names)
        mib_per_second = size / duration / (1 << 20)
        log_line(f"the backup of {size >> 20} MiB ran at {mib_per_second:.1f} MiB/s beside {len(statuses)} writes, expected at least {MIN_MIB_PER_SECOND}")
        return mib_per_second < MIN_MIB_PER_SECOND


run_repro(run_scenario)

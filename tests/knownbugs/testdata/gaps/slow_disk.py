"""Delays the syncs of a node, and measures the writes meanwhile."""
import subprocess, threading, time
from concurrent.futures import ThreadPoolExecutor
from cluster import Cluster, HarnessError, Process

WRITER_COUNT = 8


def delay_syncs(node: Process, delay_seconds: float) -> subprocess.Popen:
    """Each sync of the node takes delay_seconds longer, until the returned process is terminated."""
    arguments = ["strace", "-f", "-o", "/dev/null", "-e", "trace=fsync,fdatasync", "-e", f"inject=fsync,fdatasync:delay_exit={int(delay_seconds * 1e6)}"]
    tracer = subprocess.Popen([*arguments, "-p", str(node.popen.pid)], stderr=subprocess.PIPE, text=True)
    node.cluster.commands.append(tracer)
    if "attached" not in (message := tracer.stderr.readline()):
        raise HarnessError(f"strace did not attach to {node.name}: {message}")
    return tracer


def create_cluster() -> Cluster:
    """Node i is in rack i % 3, so each rack has room for a log copy."""
    cluster = Cluster(node_count=9)
    for index, node in enumerate(cluster.nodes):
        node.rack = f"r{index % 3}"
    return cluster


def measure_writes(node: Process, duration_seconds: float) -> list[float]:
    """Writes to the index scans through node, and returns the latency of each request in seconds."""
    deadline = time.monotonic() + duration_seconds

    def write_until_deadline(_: int) -> list[float]:
        latencies: list[float] = []
        while (start_time := time.monotonic()) < deadline:
            node.send_request("PUT", f"/scans/_doc/{threading.get_ident()}-{len(latencies)}?timeout=10s", {})
            latencies.append(time.monotonic() - start_time)
            time.sleep(0.01)
        return latencies

    with ThreadPoolExecutor(WRITER_COUNT) as executor:
        return [latency for latencies in executor.map(write_until_deadline, range(WRITER_COUNT)) for latency in latencies]

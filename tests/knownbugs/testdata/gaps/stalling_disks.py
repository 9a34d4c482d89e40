"""Stalls the disks of nodes beside a lost rack, and measures the writes meanwhile."""
import random, subprocess, threading, time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from cluster import Cluster, HarnessError, Process, log_line

WRITER_COUNT = 48


def stall_disk(node: Process, duration_seconds: float) -> None:
    """No sync of the node ends for duration_seconds."""
    arguments = ["strace", "-f", "-o", "/dev/null", "-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:delay_exit=60000000"]
    tracer = subprocess.Popen([*arguments, "-p", str(node.popen.pid)], stderr=subprocess.PIPE, text=True)
    node.cluster.commands.append(tracer)
    if "attached" not in (message := tracer.stderr.readline()):
        raise HarnessError(f"strace did not attach to {node.name}: {message}")
    time.sleep(duration_seconds)
    tracer.terminate()
    tracer.communicate()


def measure_writes(node_indices: list[int], shard_count: int, document_size: int, duration_seconds: float, interval_seconds: float) -> list[tuple[float, float]]:
    """Returns the start time and latency of each write, in seconds, while those nodes stall for 1.5 s with interval_seconds in between.

    Node i is in rack i % 3, and the third rack is down. The rebuild delay does not end, and the rebuild of a megabyte takes 8 s.
    """
    with Cluster(node_count=9, node_flags=["--recovery-rate", "128KiB", "--log-retention-size", "8MiB"]) as cluster, ThreadPoolExecutor(WRITER_COUNT + len(node_indices)) as executor:
        for index, node in enumerate(cluster.nodes):
            node.rack = f"r{index % 3}"
        cluster.controllers[0].flags = ["--rebuild-delay", "1h"]
        cluster.start_cluster()
        cluster.create_index("scans", shard_count=shard_count)
        cluster.write_documents("scans", range(10 * shard_count), document_size, batch_size=100)
        for node in cluster.nodes[2::3]:
            node.kill_process()
        time.sleep(5)
        start_time, samples = time.monotonic(), []

        def write_until_deadline() -> None:
            while (send_time := time.monotonic() - start_time) < duration_seconds:
                cluster.nodes[7].send_request("PUT", f"/scans/_doc/{threading.get_ident()}-{send_time}?timeout=10s", {})
                samples.append((send_time, time.monotonic() - start_time - send_time))
                time.sleep(0.1)

        def stall_until_deadline(index: int) -> None:
            intervals = random.Random(index)
            while time.monotonic() - start_time < duration_seconds:
                stall_disk(cluster.nodes[index], 1.5)
                time.sleep(interval_seconds * intervals.uniform(0.5, 1.5))

        tasks = [executor.submit(write_until_deadline) for _ in range(WRITER_COUNT)]
        for task in tasks + [executor.submit(stall_until_deadline, index) for index in node_indices]:
            task.result()
        return samples


def count_long_waits(samples: list[tuple[float, float]], start_seconds: float) -> int:
    """Counts the writes from start_seconds on that took about --failure-timeout or more."""
    send_seconds = [int(send_time) for send_time, latency in samples if latency >= 0.5]
    log_line("long waits by second:", sorted(Counter(send_seconds).items()))
    return sum(second >= start_seconds for second in send_seconds)

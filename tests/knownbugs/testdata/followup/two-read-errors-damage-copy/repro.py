#!/usr/bin/env python3
"""Two short bursts of read errors are 6.5 s apart, and all reads between them succeed. The only copy must keep serving."""
import os, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
import random, subprocess, time
from cluster import Cluster, HarnessError, log_line, read_file, run_repro

DOCUMENT_COUNT = 40_000


def fail_one_request(cluster, node, identifier):
    """Makes the reads of the node's table files return EIO during one request."""
    trace_path = os.path.join(cluster.directory, "trace")
    path_flags = [argument for path in node.list_files("engine/*.sst") for argument in ("-P", path)]
    tracer = subprocess.Popen(["strace", "-f", "-o", trace_path, "-e", "trace=pread64,preadv2", "-e", "inject=pread64,preadv2:error=EIO", *path_flags,
                               "-p", str(node.popen.pid)], stderr=subprocess.PIPE, text=True)
    cluster.commands.append(tracer)
    if "attached" not in tracer.stderr.readline():
        raise HarnessError("strace did not attach")
    time.sleep(0.2)
    status = node.send_request("GET", f"/scans/_doc/{identifier}?timeout=100ms")[0]
    tracer.terminate()
    tracer.wait()
    error_count = read_file(trace_path).count(b"INJECTED")
    if not error_count:
        raise HarnessError("no read of a table file was intercepted")
    log_line(f"error_count={error_count} reads failed, and the request got {status}")


def read_documents(node, duration):
    """Returns the count of each status."""
    counts, deadline = {}, time.monotonic() + duration
    while time.monotonic() < deadline:
        status = node.send_request("GET", f"/scans/_doc/{random.randrange(10_000, 30_000)}?timeout=1s")[0]
        counts[status] = counts.get(status, 0) + 1
        time.sleep(0.05)
    return counts


def run_scenario(is_control):
    # The low rate stands in for a large copy, because it also limits the validation.
    with Cluster(node_count=1, node_flags=["--recovery-rate", "4MiB"]) as cluster:
        node = cluster.nodes[0]
        cluster.start_cluster()
        cluster.create_index("scans", replica_count=0)
        cluster.write_documents("scans", map(str, range(DOCUMENT_COUNT)), padding_size=1000)
        cluster.require_success("POST", "/scans/_forcemerge")
        if not is_control:
            fail_one_request(cluster, node, 5)
        counts = read_documents(node, 6.5)
        if set(counts) != {200}:
            raise HarnessError(f"reads between the bursts: {counts}, expected only 200")
        log_line(f"reads between the bursts: {counts}")
        fail_one_request(cluster, node, 39_000)
        counts = read_documents(node, 8)
        log_line("\n".join(line[:160] for line in node.read_log().splitlines() if "damaged" in line))
        return set(counts) != {200}, f"reads during the 8 s after the last error: {counts}"


run_repro(run_scenario)

"""Uploads saturate the inbound links of three healthy nodes, and copies leave the in-sync sets.

Each node receives at most LINK_MBIT, through a queue of 20 ms. With --control, one uploader stays below that rate.
"""
import base64, os, subprocess, sys, threading, time

sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
from cluster import Cluster, HarnessError, log_line, run_repro

LINK_MBIT, SHARD_COUNT, UPLOADER_COUNT, BATCH_SIZE, DOCUMENT_SIZE, UPLOAD_SECONDS = 40, 120, 48, 200, 2000, 45


def run_tool(command):
    subprocess.run(command.split(), check=True)


def limit_links(nodes):
    run_tool("tc qdisc add dev lo root handle 1: htb")
    for number, node in enumerate(nodes, 1):
        run_tool(f"tc class add dev lo parent 1: classid 1:{number} htb rate 10gbit quantum 60000")
        run_tool(f"tc qdisc add dev lo parent 1:{number} tbf rate {LINK_MBIT}mbit burst 64k latency 20ms")
        run_tool(f"tc filter add dev lo parent 1: protocol ip u32 match ip dst {node.host}/32 flowid 1:{number}")


def upload_batches(node, stop_event, pause_seconds, statuses):
    padding = lambda: base64.b64encode(os.urandom(DOCUMENT_SIZE * 3 // 4)).decode()
    body = "".join(f'{{"index":{{}}}}\n{{"padding":"{padding()}"}}\n' for _ in range(BATCH_SIZE))
    while not stop_event.wait(pause_seconds):
        status, response = node.send_request("POST", "/scans/_bulk?timeout=30s", body, 35)
        statuses.append(status == 200 and not response["errors"])


def run_scenario(is_control):
    run_tool("ip link set lo up mtu 1500")
    with Cluster() as cluster:
        cluster.start_cluster()
        cluster.create_index("scans", SHARD_COUNT)
        limit_links(cluster.nodes)
        controller = cluster.controllers[0]
        log_offset, stop_event, statuses = len(controller.read_log()), threading.Event(), []
        uploaders = [threading.Thread(target=upload_batches, args=(cluster.nodes[index % 3], stop_event, 1 if is_control else 0.01, statuses), daemon=True)
                     for index in range(1 if is_control else UPLOADER_COUNT)]
        for uploader in uploaders:
            uploader.start()
        min_copy_count, deadline = 3 * SHARD_COUNT, time.monotonic() + UPLOAD_SECONDS
        while time.monotonic() < deadline and min_copy_count == 3 * SHARD_COUNT:
            status, health = cluster.send_request("GET", "/_cluster/health", timeout=5)
            if status == 200:
                min_copy_count = min(min_copy_count, health["active_shards"])
            time.sleep(0.2)
        stop_event.set()
        log_line(f"{sum(statuses)} of {len(statuses)} batches succeeded; at least {min_copy_count} of {3 * SHARD_COUNT} copies were in sync")
        for line in controller.read_log()[log_offset:].splitlines()[:8]:
            log_line("controller:", line[:260])
        if not all(process.is_running() for process in cluster.processes):
            raise HarnessError("a process has exited")
        if min_copy_count == 3 * SHARD_COUNT and not any(statuses):
            raise HarnessError("no batch succeeded")
        return min_copy_count < 3 * SHARD_COUNT


if "--in-namespace" not in sys.argv:  # tc must not change the loopback device of the caller.
    os.environ["PATH"] += ":/usr/sbin:/sbin"
    os.execvp("unshare", ["unshare", "--map-root-user", "--net", sys.executable, "-B", *sys.argv, "--in-namespace"])
run_repro(run_scenario)

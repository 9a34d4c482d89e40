"""A node with a stalled disk is readmitted without its backoff whenever a node of another rack stalls too.

--control: only the first node stalls.
"""
import os, re, sys, time
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
from cluster import Cluster, log_line, run_repro
from slow_disk import create_cluster, delay_syncs, measure_writes

STALL_SECONDS, MIN_BACKOFF_SECONDS = 2, 2
OTHER_NODE_INDICES = [1, 4, 7, 5, 8]


def list_downtimes(cluster: Cluster, name: str) -> list[float]:
    """Returns the seconds between each verdict on the node and its readmission."""
    downtimes, down_time = [], None
    for timestamp, kind, names in re.findall(r'time=(\S+) .* kind=node_(down|up) .* description="\w+: (.*)"', cluster.controllers[0].read_log()):
        if name in names.split(", "):
            event_time = datetime.strptime(timestamp, "%Y-%m-%dT%H:%M:%S.%f%z").timestamp()
            if kind == "down":
                down_time = event_time
            elif down_time:
                downtimes.append(round(event_time - down_time, 2))
    return downtimes


def run_scenario(is_control: bool) -> bool:
    with create_cluster() as cluster, ThreadPoolExecutor(1) as executor:
        cluster.start_cluster()
        cluster.create_index("scans", shard_count=54)
        writes = executor.submit(measure_writes, cluster.nodes[2], 10 + 3 * len(OTHER_NODE_INDICES))
        time.sleep(3)
        delay_syncs(cluster.nodes[0], STALL_SECONDS)
        time.sleep(6)
        for index in [] if is_control else OTHER_NODE_INDICES:
            tracer = delay_syncs(cluster.nodes[index], STALL_SECONDS)
            time.sleep(STALL_SECONDS)
            tracer.terminate()
            time.sleep(1)
        writes.result()
        downtimes = list_downtimes(cluster, cluster.nodes[0].name)
        log_line(f"{downtimes=}")
        # The backoff applies from a node's second failure on.
        return any(downtime < MIN_BACKOFF_SECONDS for downtime in downtimes[1:])


run_repro(run_scenario)

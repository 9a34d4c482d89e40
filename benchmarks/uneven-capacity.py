#!/usr/bin/env python3
"""Runs the rack-crash scenario on 12 nodes, half of which are paused for a drifting part of the time, like virtual machines with CPU steal.

Prints the control plane's changes and the clients' latency.
Usage: uneven-capacity.py SYNCSET RATE PORT
"""

import collections
import json
import os
import random
import re
import signal
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

MEAN_STEAL_FRACTIONS = {"node0": 0.6, "node1": 0.5, "node2": 0.5, "node4": 0.4, "node6": 0.35, "node8": 0.3}
MEAN_PERIOD_SECONDS = 0.07
# The steal ends before the rack returns, since the scenario then waits for green health.
STEAL_SECONDS = 78


def find_node_process(parent_id: int, name: str) -> int:
    while True:
        for children in Path(f"/proc/{parent_id}/task").glob("*/children"):
            for child in children.read_text().split():
                if re.search(rf"[\0=/]{name}\0", Path(f"/proc/{child}/cmdline").read_text()):
                    return int(child)
        time.sleep(0.1)


def steal_time(parent_id: int, name: str) -> None:
    """Pauses the node for STEAL_SECONDS, or until its process exits."""
    process = os.pidfd_open(find_node_process(parent_id, name))
    generator, mean = random.Random(name), MEAN_STEAL_FRACTIONS[name]
    fraction = mean
    end_time = time.monotonic() + STEAL_SECONDS
    try:
        while time.monotonic() < end_time:
            fraction = min(max(0, fraction + (mean - fraction) / 200 + generator.gauss(0, 0.012)), 0.7)
            period = MEAN_PERIOD_SECONDS * generator.uniform(0.5, 1.5)
            signal.pidfd_send_signal(process, signal.SIGSTOP)
            time.sleep(fraction * period)
            signal.pidfd_send_signal(process, signal.SIGCONT)
            time.sleep((1 - fraction) * period)
    except ProcessLookupError:
        pass


def run_scenario(syncset: str, rate: str, port: str) -> None:
    with tempfile.TemporaryDirectory() as data_directory:
        arguments = f"scenario rack-crash --nodes 12 --racks 3 --shards 360 --rate {rate} --port {port} --connections 1000 --gateways 1 --baseline 40s --duration 40s"
        scenario = subprocess.Popen([syncset, *arguments.split(), "--svg=", "--data-dir", data_directory], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
        time.sleep(4)
        for name in MEAN_STEAL_FRACTIONS:
            threading.Thread(target=steal_time, args=(scenario.pid, name), daemon=True).start()
        report = json.loads(scenario.communicate()[0].splitlines()[-1])
        if "p50_ms" not in report:
            sys.exit(f"the scenario failed: {report}")
        counts: collections.Counter[str] = collections.Counter()
        for log in Path(data_directory).rglob("controller*.log"):
            for kind, count in re.findall(r"kind=(\w+) count=(\d+)", log.read_text()):
                counts[kind] += int(count)
    print(dict(counts), {name: report[name] for name in ("passed", "p50_ms", "p99_ms", "longest_wait_ms", "errors", "lost")})


if __name__ == "__main__":
    run_scenario(*sys.argv[1:])

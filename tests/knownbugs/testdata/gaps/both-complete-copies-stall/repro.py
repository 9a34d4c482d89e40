"""While a rack is down, a shard whose two complete copies are on stalling disks waits at each stall.

--control: both disks are in one rack, so they share no shard.
"""
import os, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
from cluster import log_line, run_repro
from stalling_disks import count_long_waits, measure_writes


def run_scenario(is_control: bool) -> bool:
    samples = measure_writes([0 if is_control else 1, 3], shard_count=90, document_size=100_000, duration_seconds=40, interval_seconds=2)
    wait_count = count_long_waits(samples, 10)
    log_line(f"{wait_count} writes of the last 30 s took 0.5 s or more")
    return wait_count > 10


run_repro(run_scenario)

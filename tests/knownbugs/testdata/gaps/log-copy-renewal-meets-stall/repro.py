"""Writes wait for a stalling disk again once its log copies are a minute old.

--control: the run ends before that.
"""
import os, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
from cluster import log_line, run_repro
from stalling_disks import count_long_waits, measure_writes


def run_scenario(is_control: bool) -> bool:
    duration_seconds = 55 if is_control else 85
    samples = measure_writes([0, 3], shard_count=1100, document_size=0, duration_seconds=duration_seconds, interval_seconds=1)
    wait_count = count_long_waits(samples, duration_seconds - 30)
    log_line(f"{wait_count} writes of the last 30 s took 0.5 s or more")
    return wait_count > 0


run_repro(run_scenario)

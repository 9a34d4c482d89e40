#!/usr/bin/env python3
"""The replicators of six indices with a short retention must all make their standbys complete.

--control: the retention is 90 days.
"""
import os
import sys
import time

sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
from cluster import Site, Workspace, run_repro

INDICES = [f"scans-{number}" for number in range(6)]


def run_scenario(is_control):
    with Workspace() as workspace:
        east, west = (Site(workspace, name).start_site() for name in ("east", "west"))
        for index in INDICES:
            east.create_index(index, retention="90d" if is_control else "10s")
        for index in INDICES:
            workspace.start_replicator(east, west, index)
        time.sleep(20)
        lags = {index: west.get_lag_ms(index) for index in INDICES}
        return max(lags.values()) > 10_000, f"after 20 s without writes, lag_ms={lags}"


run_repro(run_scenario)

#!/usr/bin/env python3
"""A write that creates its index must be retried until its timeout while the controllers elect a leader (W3). With --control, the outage is shorter than 5 s."""
import os, sys
sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
import signal, threading, time
from cluster import Cluster, run_repro


def reproduce(is_control):
    with Cluster(node_count=3, controller_count=3) as cluster:
        outage = 2 if is_control else 8
        for controller in cluster.controllers:
            controller.send_signal(signal.SIGSTOP)
        resumption = threading.Timer(outage, lambda: [controller.send_signal(signal.SIGCONT) for controller in cluster.controllers])
        resumption.start()
        start_time = time.monotonic()
        status, body = cluster.send_request("PUT", "/scans-new/_create/scan1?timeout=60s", {"event": "sorted"}, timeout=70)
        print(f"outage={outage}s timeout=60s: status={status} after {time.monotonic() - start_time:.1f}s, expected 201: {body.get('error', {}).get('reason', '')}")
        resumption.join()
        return status != 201


run_repro(reproduce)

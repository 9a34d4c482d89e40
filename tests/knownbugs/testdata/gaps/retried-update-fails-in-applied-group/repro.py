"""The primary crashes after it has replicated the atomic group [no-op update, delete]. The update gets 503, although the group is applied.

--control: the primary does not crash.
"""
import os, signal, sys, threading, time
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
from cluster import Cluster, HarnessError, log_line, run_repro

ATTEMPT_COUNT = 4
GROUP = '{"update":{"_id":"1"}}\n{"doc":{"state":"new"}}\n{"delete":{"_id":"1"}}\n'


def run_attempt(is_control):
    with Cluster(node_flags=["--failure-timeout", "3s"]) as cluster:
        cluster.start_cluster()
        cluster.create_index("parcels")
        cluster.require_success("PUT", "/parcels/_doc/1", {"state": "new"})
        primary = cluster.find_primary("parcels")
        forwarding_node, paused_node = [node for node in cluster.nodes if node is not primary]

        def resume_replica():
            if not is_control:
                primary.kill_process()
            paused_node.send_signal(signal.SIGCONT)

        paused_node.send_signal(signal.SIGSTOP)  # This delays the commit until resume_replica runs.
        time.sleep(0.1)
        timer = threading.Timer(0.5, resume_replica)
        timer.start()
        status, response = forwarding_node.send_request("POST", "/parcels/_bulk?atomic=true&timeout=25s", GROUP, 30)
        timer.join()
        if status != 200:
            raise HarnessError(f"_bulk returned {status}, expected 200: {response}")
        statuses = [result["status"] for item in response["items"] for result in item.values()]
        log_line(f"statuses={statuses}, expected [200, 200]")
        return statuses == [503, 200]


def run_scenario(is_control):
    """About one attempt in ten returns the expected statuses despite the crash."""
    return any(run_attempt(is_control) for _ in range(ATTEMPT_COUNT))


run_repro(run_scenario)

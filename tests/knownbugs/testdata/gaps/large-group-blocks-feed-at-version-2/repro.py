"""At cluster version 2, a node accepts an atomic group of large updates that its change feed then answers with 413 on every retry.

--control: finalize-upgrade runs first.
"""
import os, sys, time
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
from cluster import Cluster, HarnessError, get_variable, log_line, run_repro

GROUP_SIZE = 16


def run_scenario(is_control):
    with Cluster(node_count=1, binary=get_variable("SYNCSET_PREVIOUS"), node_flags=["--memory-budget", "256MiB"]) as cluster:
        cluster.start_cluster()
        cluster.binary = get_variable()
        for process in cluster.processes:
            process.stop_process()
            process.binary = cluster.binary
            process.start_process()
        cluster.wait_until_green()
        if is_control:
            cluster.require_command("finalize-upgrade")
        cluster.create_index("scans", replica_count=0)
        for index in range(GROUP_SIZE):
            cluster.require_success("PUT", f"/scans/_doc/photo-{index}?routing=P1", {"padding": "x" * 2_000_000})
        page = {}
        while not page.get("caught_up"):
            page = cluster.require_success("POST", "/_syncset/changes/scans", {"cursor": page.get("cursor")})
        group = "".join(f'{{"update":{{"_id":"photo-{index}","routing":"P1"}}}}\n{{"doc":{{"voided":true}}}}\n' for index in range(GROUP_SIZE))
        result = cluster.require_success("POST", "/scans/_bulk", group)
        if result["errors"]:
            raise HarnessError(f"_bulk has failed items: {str(result)[:400]}")
        statuses, change_count, cursor = [], 0, page["cursor"]
        for _ in range(GROUP_SIZE):
            status, page = cluster.read_feed("scans", cursor)
            statuses.append(status)
            cursor, change_count = page.get("cursor", cursor), change_count + len(page.get("changes", []))
            time.sleep(0.2)
        log_line(f"statuses={statuses} change_count={change_count}, expected {GROUP_SIZE}")
        return statuses[-1] == 413 and change_count < GROUP_SIZE


run_repro(run_scenario)

"""finalize-upgrade succeeds while a gateway of the previous release is paused. --control does not pause it."""
import os, sys, time

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
from cluster import Cluster, HarnessError, Process, log_line, run_repro, wait_until


def run_scenario(is_control):
    with Cluster(3, 1, 3) as cluster:
        cluster.controllers[0].start_process()
        if cluster.print_command("init", "--controllers", cluster.get_controller_addresses(), "--cluster-version", 2)[0] != 0:
            raise HarnessError("syncset init failed")
        for node in cluster.nodes:
            node.start_process()
        cluster.wait_until_healthy()
        cluster.create_index("scans")
        gateway = Process(cluster, "gateway", "g1")
        gateway.binary = os.environ["SYNCSET_PREVIOUS"]
        gateway.start_process()
        wait_until(lambda: gateway.send_request("PUT", "/scans/_doc/first", {})[0] in (200, 201), 20, "a write through the gateway")
        if not is_control:
            gateway.pause_process()
        time.sleep(3.2)
        exit_status, _ = cluster.print_command("finalize-upgrade")
        gateway.resume_process()
        for number in range(5):
            status, _ = gateway.send_request("PUT", f"/scans/_doc/later-{number}?timeout=2s", {})
            log_line(f"write through the gateway: {status}; read through a node: {cluster.send_request('GET', f'/scans/_doc/later-{number}')[0]}; gateway.is_running={gateway.is_running()}")
            time.sleep(1.5)
        cluster.print_command("status")
        log_line(gateway.read_log(3))
        gateway.kill_process()
        return exit_status == 0


run_repro(run_scenario)

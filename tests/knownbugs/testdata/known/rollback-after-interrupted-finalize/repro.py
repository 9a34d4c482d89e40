"""After a finalize-upgrade that crashes of the answering node and the leader interrupt, the cluster is not finalized, but no process can roll back.

--control: finalize-upgrade is not run.
"""
import os, signal, sys, time
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
from cluster import Cluster, get_variable, log_line, run_repro, wait_until


def run_scenario(is_control):
    previous, latest = get_variable("SYNCSET_PREVIOUS"), get_variable()
    with Cluster(controller_count=3, binary=previous, controller_flags=["--failure-timeout", "10s"]) as cluster:
        cluster.start_cluster()
        cluster.create_index("scans")
        cluster.write_documents("scans", [f"scan-{index}" for index in range(100)])
        cluster.binary = latest
        for process in cluster.processes:
            process.stop_process()
            process.binary = latest
            process.start_process()
            wait_until(lambda: "3 of 3 healthy" in cluster.run_command("status")[1] and cluster.is_green(), 60, "a healthy cluster")
        time.sleep(2)
        cluster.nodes[-1].send_signal(signal.SIGSTOP)
        if not is_control:
            cluster.print_command("finalize-upgrade", "--timeout", "1s")
            cluster.nodes[0].kill_process()  # It would repeat the request for the next leader.
            cluster.nodes[0].start_process()
            time.sleep(2)
        leader = cluster.find_process(cluster.require_success("GET", "/_syncset/status")["leader"])
        leader.kill_process()
        leader.start_process()
        time.sleep(1)
        cluster.nodes[-1].send_signal(signal.SIGCONT)
        time.sleep(5)
        cluster.print_command("status")
        status, body = cluster.send_request("PUT", "/scans/_settings", {"deletion_protection": True})
        log_line("a feature of version 3 gets", status)
        exited_count = 0
        for process in (cluster.controllers[0], cluster.nodes[0]):
            process.stop_process()
            process.binary = previous
            process.start_process()
            time.sleep(3)
            log_line(f"{process.name} rolled back: is_running={process.is_running()}: {process.read_log().splitlines()[-1]}")
            if not process.is_running():
                exited_count += 1
                process.binary = latest
                process.start_process()
        cluster.wait_until_green()
        if exited_count:
            cluster.print_command("finalize-upgrade")
        log_line("document count:", cluster.count_documents("scans"))
        return status == 400 and exited_count > 0


run_repro(run_scenario)

"""The leader's syncs take 900 ms, and a primary crashes. --control: a follower's do. Needs strace."""
import os, signal, subprocess, sys, time
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
from cluster import Cluster, log_line, run_repro


def find_leader(cluster):
    lines = [line for line in cluster.nodes[0].read_log().splitlines() if "connected to the control-plane leader" in line]
    return next(controller for controller in cluster.controllers if f"leader={controller.name}" in lines[-1] or f"\"leader\":\"{controller.name}\"" in lines[-1])


def measure_failover(cluster, number):
    primary = cluster.find_primary("scans")
    primary.send_signal(number)
    start_time = time.monotonic()
    survivor = next(node for node in cluster.nodes if node is not primary)
    status = survivor.send_request("PUT", "/scans/_doc/1?timeout=30s", {}, 40)[0]
    duration = time.monotonic() - start_time
    log_line(f"signal={number.name} status={status} after {duration:.2f} s")
    return duration


def run_scenario(is_control):
    with Cluster(controller_count=3) as cluster:
        cluster.start_cluster()
        cluster.create_index("scans")
        leader = find_leader(cluster)
        slow_controller = next(controller for controller in cluster.controllers if (controller is leader) != is_control)
        cluster.commands.append(subprocess.Popen(["strace", "-f", "-qq", "-o", os.devnull, "-p", str(slow_controller.popen.pid), "-e", "trace=fsync,fdatasync",
                                                  "-e", "inject=fsync,fdatasync:delay_enter=900ms"]))
        time.sleep(1)
        for number in range(8):
            start_time = time.monotonic()
            status = cluster.send_request("PUT", f"/_index_template/t{number}", {"index_patterns": [f"t{number}-*"]})[0]
            log_line(f"template: status={status} after {time.monotonic() - start_time:.2f} s")
        time.sleep(3)
        cluster.print_command("status", line_count=25)
        log_line(f"slow_controller={slow_controller.name} leader={find_leader(cluster).name}")
        return measure_failover(cluster, signal.SIGKILL) > 2


run_repro(run_scenario)

"""The leader's path to the nodes drops packets above 1,400 bytes, and the next controller's syncs take 100 ms. That successor loses
its election, the previous leader wins, and a new index stays unavailable until the next handover, 2 minutes later. Needs strace and nft.

The third controller wins some elections, so there are several attempts. --control omits the slow disk.
"""
import argparse, os, socket, subprocess, sys, time
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
from cluster import Cluster, HarnessError, log_line, poll_until, run_repro

parser = argparse.ArgumentParser()
parser.add_argument("--control", action="store_true")
parser.add_argument("--attempt-count", type=int, default=8)
parser.add_argument("--recovery-timeout", type=float, default=25)
options = parser.parse_args()


def run_attempt(is_control):
    """Returns whether the new index becomes available."""
    with Cluster(node_count=3, controller_count=3) as cluster:
        cluster.start_cluster()
        leader = cluster.find_process(cluster.require_success("GET", "/_cat/cluster_manager?format=json")[0]["node"])
        successor = cluster.controllers[(cluster.controllers.index(leader) + 1) % 3]
        cluster.commands.append(subprocess.Popen(["strace", "-f", "-qq", "-o", os.devnull, "-p", str(successor.popen.pid), "-e", "trace=fsync,fdatasync",
                                                  "-e", f"inject=fsync,fdatasync:delay_enter={1 if is_control else 100}ms"]))
        time.sleep(4)
        destinations = ",".join(node.host for node in cluster.nodes)
        subprocess.run(["nft", "-f", "-"], text=True, check=True, input=f"""table ip faults {{ chain input {{ type filter hook input priority 0;
            ip saddr {leader.host} ip daddr {{ {destinations} }} ip length > 1400 drop; }}; }}""")
        start_time = time.monotonic()
        cluster.send_request("PUT", "/scans?timeout=1s", {"mappings": {"_meta": {"padding": os.urandom(9000).hex()}}})
        is_available = bool(poll_until(lambda: cluster.send_request("GET", "/scans/_count?timeout=1s")[0] == 200, options.recovery_timeout))
        log_line(f"leader={leader.name} is_available={is_available} elapsed_seconds={time.monotonic() - start_time:.0f} leadership_counts=",
                 [controller.read_log().count("became the leader") for controller in cluster.controllers])
        subprocess.run(["nft", "delete table ip faults"], check=True)
        return is_available


def run_scenario(is_control):
    if any(name.startswith(("eth", "en")) for _, name in socket.if_nameindex()):
        raise HarnessError("the firewall rules require a private network namespace")
    return not all(run_attempt(is_control) for _ in range(options.attempt_count))


run_repro(run_scenario)

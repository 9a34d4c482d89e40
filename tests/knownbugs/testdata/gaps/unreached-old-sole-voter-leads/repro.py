"""The first of three controllers returns with an image from when it was the only voter. Only a new node reaches it, so it leads, and the nodes exit.

--control: the nodes are not paused during its start.
"""
import os, signal, sys, time
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
from cluster import Cluster, Process, log_line, run_repro


def run_scenario(is_control):
    with Cluster() as cluster:
        cluster.start_cluster()
        first_controller = cluster.controllers[0]
        first_controller.save_image()
        for name in ("c2", "c3"):
            cluster.controllers.append(Process(cluster, "controller", name).start_process())
            time.sleep(0.5)
            cluster.require_command("add-controller", cluster.get_controller_addresses().split(",")[-1])
        cluster.create_index("scans")
        cluster.write_documents("scans", range(100))
        time.sleep(2)
        cluster.crash_processes(cluster.controllers)
        paused_nodes = [] if is_control else list(cluster.nodes)
        for node in paused_nodes:
            node.send_signal(signal.SIGSTOP)
        first_controller.restore_image()
        first_controller.start_process()
        time.sleep(1)
        cluster.nodes.append(Process(cluster, "node", f"n{len(cluster.nodes) + 1}", "r1").start_process())
        time.sleep(3)
        for node in paused_nodes:
            node.send_signal(signal.SIGCONT)
        time.sleep(3)
        for controller in cluster.controllers[1:]:
            controller.start_process()
        time.sleep(5)
        exited_nodes = [node for node in cluster.nodes if not node.is_running()]
        for node in exited_nodes:
            log_line(f"{node.name} exited with {node.popen.returncode}: {node.read_log().splitlines()[-1][:160]}")
        return any("lost committed changes" in node.read_log() for node in exited_nodes)


run_repro(run_scenario)

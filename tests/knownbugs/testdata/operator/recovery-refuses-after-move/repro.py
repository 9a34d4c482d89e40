"""All processes crash right after a move, and the controllers lose their disks. --control waits 3 s before the crash."""
import os, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
from cluster import Cluster, HarnessError, log_line, poll_until, run_repro, signal, time, wait_until


def run_scenario(is_control):
    with Cluster(node_count=4, controller_count=1, rack_count=4) as cluster:
        cluster.start_cluster()
        time.sleep(1)
        cluster.create_index("scans", shard_count=8)
        identifiers = [str(number) for number in range(500)]
        cluster.write_documents("scans", identifiers)
        for node in cluster.nodes[:3]:
            cluster.wait_until_healthy()
            time.sleep(4)

            def count_copies():
                return sum(str(copy["node"]).startswith(node.name) for copy in cluster.list_copies("scans"))

            initial_count = count_copies()
            cluster.start_command("drain", node.name)
            if not poll_until(lambda: count_copies() < initial_count, 20, 0.01):
                raise HarnessError("no copy has moved")
            time.sleep(3 if is_control else 0.15)
            cluster.commands[-1].kill()
            for process in cluster.processes:
                process.send_signal(signal.SIGSTOP)
            for process in cluster.processes:
                process.kill_process()
            cluster.controllers[0].empty_directory()
            for process in cluster.processes:
                process.start_process()
            arguments = ("recover-cluster", "--controllers", cluster.get_controller_addresses())
            if "is missing" in cluster.print_command(*arguments)[1]:
                cluster.require_command(*arguments, "--accept-data-loss")
                time.sleep(3)
                log_line("unreadable_count after --accept-data-loss:", sum(source in (None, "error") for source in cluster.read_documents("scans", identifiers).values()))
                return True
            wait_until(lambda: cluster.run_command("undrain", node.name)[0] == 0, 20, "undrain")
        return False


run_repro(run_scenario)

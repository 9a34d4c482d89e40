"""An outdated copy of a data directory starts with the advertised address of its node, which is down. Reads miss acknowledged documents.

--control: the outdated copy advertises its own address.
"""
import os, shutil, sys, time
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
from cluster import TRANSPORT_PORT, Cluster, Process, log_line, poll_until, run_repro


def run_scenario(is_control):
    with Cluster(node_count=3, controller_count=1) as cluster:
        cluster.start_cluster()
        cluster.create_index("single", replica_count=0)
        identifiers = [str(number) for number in range(300)]
        cluster.write_documents("single", identifiers[:30])
        current_node = cluster.nodes[0]
        current_node.stop_process()
        outdated_node = Process(cluster, "node", current_node.name, current_node.rack)
        if not is_control:  # As with a DNS name that resolves to the host of current_node.
            outdated_node.flags = ["--transport-advertise", f"{current_node.host}:{TRANSPORT_PORT}"]
        shutil.copytree(current_node.directory, outdated_node.directory)
        current_node.start_process()
        time.sleep(1)
        cluster.wait_until_healthy()
        cluster.write_documents("single", identifiers[30:])
        current_node.kill_process()
        outdated_node.start_process()

        def count_missing_documents():
            status, body = outdated_node.send_request("POST", "/single/_mget", {"ids": identifiers}, 3)
            return sum(document.get("found") is False for document in body["docs"]) if status == 200 else 0

        missing_count = poll_until(count_missing_documents, 12) or 0
        cluster.print_command("status")
        log_line(f"missing_count={missing_count} of {len(identifiers)}, expected 0")
        return missing_count > 0


run_repro(run_scenario)

"""After a restart of the whole cluster, status advises adding nodes although it is idle. --control: no request arrives during the restart."""
import os, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
import time
from cluster import Cluster, run_repro


def reproduce(is_control):
    with Cluster(node_count=3, controller_count=1) as cluster:
        cluster.create_index("scans", number_of_shards=1)
        for process in cluster.controllers + cluster.nodes:
            process.stop_process()
        for node in cluster.nodes:
            node.start_process()
        time.sleep(2)
        for _ in range(0 if is_control else 5):
            cluster.nodes[0].send_request("PUT", "/scans/_doc/1?timeout=100ms", {})
        cluster.controllers[0].start_process()
        deadline = time.monotonic() + 60
        while not cluster.is_green():
            if time.monotonic() > deadline:
                raise RuntimeError("the cluster is not green after timeout=60s")
            time.sleep(0.1)
        output = cluster.run_command("status")[1]
        print(output)
        return "add nodes" in output


run_repro(reproduce)

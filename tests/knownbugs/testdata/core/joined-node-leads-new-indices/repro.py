"""After a node has joined and balancing has ended, it leads every new index of one shard. --control: it is there from the start."""
import os, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
import collections, time
from cluster import Cluster, Process, run_repro

INDEX_COUNT = 8


def reproduce(is_control):
    with Cluster(node_count=4 if is_control else 3, controller_count=1) as cluster:
        for number in range(6):
            cluster.create_index(f"old-{number}", number_of_shards=3)
        if not is_control:
            joined = cluster.processes["joined"] = Process(cluster, "node", "joined", "127.21.2.99", "r0")
            cluster.nodes.append(joined)
            joined.start_process()
        time.sleep(20)  # Balancing starts within this time, and has no data to move.
        for number in range(INDEX_COUNT):
            cluster.create_index(f"new-{number}", number_of_shards=1)
        counts = collections.Counter(cluster.list_members(f"new-{number}")[0].name for number in range(INDEX_COUNT))
        print(f"the new indices' primaries are on {dict(counts)}")
        return max(counts.values()) > INDEX_COUNT // 2


run_repro(reproduce)

"""Without --follow, `syncset changes | READER` never delivers the lines that a reader had read when it failed (F7).

--control: the reader fails before it reads.
"""

import os
import subprocess
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
from cluster import BINARY, IS_CONTROL, Cluster, run_reproduction


def reproduce():
    with Cluster(node_count=1) as cluster:
        cluster.create_index("scans", number_of_shards=1, number_of_replicas=0)
        cluster.require_success("PUT", "/scans/_create/scan", {})
        arguments = [BINARY, "changes", "--url", cluster.get_url("n1"), "--index", "scans", "--cursor-file", cluster.get_path("changes.cursor")]
        writer = cluster.spawn_process("changes", arguments, stdout=subprocess.PIPE)
        if not IS_CONTROL:
            writer.stdout.read()  # The reader stores none of these lines.
        writer.stdout.close()
        writer.wait(60)
        with open(cluster.append_changes("scans")) as lines:
            line_count = len(lines.readlines())
        print(f"line_count={line_count} in the next run, expected 1")
        return line_count != 1


if __name__ == "__main__":
    run_reproduction(reproduce)

"""The documented merge of daily indices keeps a parcel's older state, and reports success (G21, docs/migration.md).

--control writes the states with external versions.
"""

import os
import subprocess
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
from cluster import BINARY, IS_CONTROL, Cluster, require_success, run_reproduction

WRITES = [("scans-2026.01.06", "sorted"), ("scans-2026.01.06", "in_transit"), ("scans-2026.01.07", "delivered")]


def reproduce():
    with Cluster() as cluster:
        address, url = cluster.get_address("n1"), cluster.get_url("n1")
        for write_number, (index, state) in enumerate(WRITES):
            condition = f"&version_type=external&version={100 + write_number}" if IS_CONTROL else ""
            require_success(address, "PUT", f"/{index}/_doc/state-P1?routing=P1{condition}", {"state": state})
        cluster.create_index("scans", number_of_shards=3)
        exit_statuses = []
        for index in dict(WRITES):
            path = cluster.get_path(index + ".jsonl.gz")
            subprocess.run([BINARY, "export", "--from-opensearch", "--url", url, "--index", index, "--output", path], check=True)
            exit_statuses.append(subprocess.run([BINARY, "import", "--url", url, "--index", "scans", path]).returncode)
        state = require_success(address, "GET", "/scans/_source/state-P1?routing=P1")["state"]
        print(f"{exit_statuses=}, {state=}, expected 'delivered' or a rejected line")
        return state != "delivered" and not any(exit_statuses)


if __name__ == "__main__":
    run_reproduction(reproduce)

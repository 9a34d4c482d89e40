"""An export over a loss-free link of 3 Mbit/s fails, although bytes arrive throughout (G12).

--control uses 20 Mbit/s. Needs tc (htb, u32).
"""

import os
import subprocess
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
from cluster import BINARY, HTTP_PORT, IS_CONTROL, Cluster, require_success, run_reproduction


def reproduce():
    with Cluster() as cluster:
        cluster.create_index("scans", number_of_shards=9)
        for batch_number in range(18):
            lines = [line for i in range(2500) for line in ({"create": {"_id": f"s{batch_number}-{i}"}}, {"signature": os.urandom(750).hex()})]
            require_success(cluster.get_address("n1"), "POST", "/scans/_bulk?timeout=50s", lines)
        for command in ["ip link set lo mtu 1500", "tc qdisc add dev lo root handle 1: htb",
                        f"tc class add dev lo parent 1: classid 1:1 htb rate {20 if IS_CONTROL else 3}mbit quantum 1500",
                        f"tc filter add dev lo parent 1: protocol ip u32 match ip sport {HTTP_PORT} 0xffff flowid 1:1"]:
            subprocess.run(command.split(), check=True)
        return subprocess.run([BINARY, "export", "--index", "scans", "--url", cluster.get_url("n1"), "-o", os.devnull], timeout=500).returncode != 0


if __name__ == "__main__":
    run_reproduction(reproduce)

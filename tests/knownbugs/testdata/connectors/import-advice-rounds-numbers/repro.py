"""The jq command that import prints for a JSON array changes 18-digit parcel numbers (G17, G18). Needs jq 1.6.

--control has the parcel numbers as strings.
"""

import json
import os
import re
import subprocess
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
from cluster import BINARY, IS_CONTROL, Cluster, HarnessError, run_reproduction, send_request

PARCELS = [340123450000000017, 340123450000000024]


def reproduce():
    with Cluster() as cluster:
        content = json.dumps([{"scan_id": f"s{i}", "parcel": str(parcel) if IS_CONTROL else parcel} for i, parcel in enumerate(PARCELS)], indent=2)
        arguments = [BINARY, "import", "--url", cluster.get_url("n1"), "--index", "scans", "--id-field", "scan_id", "--routing-field", "parcel", "-"]
        result = subprocess.run(arguments, input=content, text=True, capture_output=True)
        if result.returncode != 0:
            if not (advice := re.search(r"jq -c '([^']+)'", result.stderr)):
                raise HarnessError(f"stderr={result.stderr!r} has no jq command")
            lines = subprocess.run(["jq", "-c", advice[1]], input=content, text=True, capture_output=True, check=True).stdout
            result = subprocess.run(arguments, input=lines, text=True, capture_output=True)
            print(lines, result.stdout)
        statuses = [send_request(cluster.get_address("n1"), "GET", f"/scans/_doc/s{i}?routing={parcel}")[0] for i, parcel in enumerate(PARCELS)]
        print(f"exit_status={result.returncode}, {statuses=}")
        return result.returncode == 0 and 404 in statuses


if __name__ == "__main__":
    run_reproduction(reproduce)

#!/usr/bin/env python3
"""Flips one bit of a start record, and deletes the snapshot by the name that the cluster reports. --control flips nothing."""
import os, sys
sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
from cluster import Cluster, IS_CONTROL, log_message, run_reproduction


def reproduce_bug():
    with Cluster() as cluster:
        cluster.require_success("PUT", "/_snapshot/backups", {"type": "fs", "settings": {"location": "backups"}})
        cluster.write_documents("scans", 1000)
        first, second, _ = [cluster.require_success("PUT", f"/_snapshot/backups/nightly-{os.urandom(4).hex()}?wait_for_completion=true")["snapshot"] for _ in range(3)]
        if not IS_CONTROL:
            with open(os.path.join(cluster.repository_path, "backups", "snapshots", first["uuid"] + ".start"), "r+b") as record_file:
                record_file.write(b"z")  # "{" with its lowest bit flipped.
        log_message("delete an intact snapshot:", str(cluster.send_request("DELETE", "/_snapshot/backups/" + second["snapshot"]))[:330])
        listed_name = next(s["snapshot"] for s in cluster.require_success("GET", "/_snapshot/backups/_all")["snapshots"] if s["uuid"] == first["uuid"])
        status, response = cluster.send_request("DELETE", "/_snapshot/backups/" + listed_name)
        log_message(f"delete the listed name: expected status=200, got {status}", str(response)[:200])
        log_message("_cleanup: status =", cluster.send_request("POST", "/_snapshot/backups/_cleanup")[0], "problems:", cluster.list_problems())
        if status != 200:
            log_message("undocumented workaround NAME,NAME:", cluster.send_request("DELETE", f"/_snapshot/backups/{listed_name},{listed_name}"))
        return status != 200


run_reproduction(reproduce_bug)

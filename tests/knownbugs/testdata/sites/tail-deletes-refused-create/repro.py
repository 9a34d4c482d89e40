#!/usr/bin/env python3
"""A create that the promoted site has answered with 409 counts as stored, so the tail must not silently apply an earlier deletion of its key."""
import os, sys
sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
from cluster import HarnessError, Site, Workspace, run_repro


def run_scenario(is_control):
    with Workspace() as workspace:
        east, west = (Site(workspace, name).start_site() for name in ("east", "west"))
        east.create_index("scans")
        east.require_success("PUT", "/scans/_create/scan-1", {"depot": 1})
        replicator = workspace.start_replicator(east, west, "scans")
        west.wait_for_replication("scans")
        if not is_control:
            replicator.kill_process()
        east.require_success("DELETE", "/scans/_doc/scan-1")
        if is_control:
            west.wait_for_replication("scans")
        east.kill_site()
        replicator.kill_process()
        west.require_command("promote-standby", "--index", "scans")
        create_status = west.send_request("PUT", "/scans/_create/scan-1", {"depot": 1})[0]
        east.restart_site()
        if create_status not in (201, 409) or workspace.recover_tail(east, west, "scans")[0] != 0:
            raise HarnessError(f"create_status={create_status}, or the recovery of the tail failed")
        read_status, conflict_count = west.send_request("GET", "/scans/_doc/scan-1")[0], len(workspace.read_conflicts("scans"))
        return read_status == 404, f"the create after the deletion got {create_status}; after the tail, a read gets {read_status}, with {conflict_count} conflicts"


run_repro(run_scenario)

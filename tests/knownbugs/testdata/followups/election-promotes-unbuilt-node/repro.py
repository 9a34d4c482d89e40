#!/usr/bin/env python3
"""A failover that coincides with an election must prefer the copies that have their postings.

--control: a controller other than the leader is killed with the node.
"""
import os
import sys

sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
from cluster import BuildingSite, Workspace, run_repro


def run_scenario(is_control):
    with Workspace() as workspace:
        site = BuildingSite(workspace, "east", node_count=3, controller_count=3).start_build()
        leader_name = site.require_success("GET", "/_syncset/status")["leader"]
        next(controller for controller in site.controllers if controller.name.endswith(leader_name) != is_control).popen.kill()
        site.nodes[0].kill_process()
        refused_count = site.count_refused_searches(6)
        return refused_count > 0, f"{refused_count} searches by order got 503, although n2 has all of its postings"


run_repro(run_scenario)

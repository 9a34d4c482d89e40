#!/usr/bin/env python3
"""Adding a secondary index while one node still builds an earlier one must not fail the searches on the earlier one.

--control: no second secondary index is added.
"""
import os
import sys

sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
from cluster import BuildingSite, Workspace, run_repro


def run_scenario(is_control):
    with Workspace() as workspace:
        site = BuildingSite(workspace, "east", node_count=3).start_build()
        if not is_control:
            site.require_success("PUT", "/scans/_settings", {"index.indexed_fields": ["order", "depot"]})
        refused_count = site.count_refused_searches(6)
        return refused_count > 0, f"{refused_count} searches by order got 503, although n1 and n2 have all of its postings"


run_repro(run_scenario)

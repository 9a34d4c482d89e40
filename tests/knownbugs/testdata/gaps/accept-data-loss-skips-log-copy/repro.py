"""accept-data-loss promotes a base copy on the node with incarnation 1, which then does not fetch the writes of the live log copy.

It runs in the simulator. With --control, that node restarts first, and so has a higher incarnation.
"""
import os, sys

sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
from cluster import HarnessError, run_repro
from simulator import run_commands

READ = "read via=a key=k1 for=5s"


def run_scenario(is_control):
    node_return = ["crash a", "heal", "start a"] if is_control else ["heal"]
    result = run_commands(["create-cluster nodes=4 controllers=1", "hand-off b for=1s", "write via=b key=k0 value=1 for=250ms", "trim-log b",
                           "hold kind=snapshot", "partition first=a second=(b,c,d,m1)", "crash c", "write via=b key=k1 value=2 for=3s", "crash b d",
                           *node_return, "start d for=15s", "accept-data-loss a", "run for=5s", READ, "converge"], READ)
    if "absent" not in result and '{"v":2}' not in result:
        raise HarnessError(f"the read has result={result!r}, expected absent or the document")
    return "absent" in result


run_repro(run_scenario)

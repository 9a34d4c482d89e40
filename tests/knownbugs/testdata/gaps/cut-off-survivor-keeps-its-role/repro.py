"""The primary of a shard with a log copy reaches only the controllers. The failed nodes return, and the shard still refuses writes.

It runs in the simulator, because real processes show it rarely. With --control, the primary crashes instead, and a base copy takes over.
"""
import os, sys

sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
from cluster import HarnessError, run_repro
from simulator import run_commands

LAST_WRITE = "write via=d key=k3 value=4 for=15s"


def run_scenario(is_control):
    fault = ["crash a"] if is_control else ["partition first=(a) second=(b,c,d,e)", "write via=a key=k2 value=3 for=1s"]
    commands = ["create-cluster nodes=5", "write via=a key=k0 value=1 for=250ms", "trim-log a", "hold kind=snapshot", "crash b c",
                "write via=a key=k1 value=2 for=300ms", *fault, "start b c", LAST_WRITE, "show-shard", "heal", "converge"]
    result = run_commands(commands, LAST_WRITE)
    if "pending" not in result and "created" not in result:
        raise HarnessError(f"the last write has result={result!r}, expected pending or created")
    return "pending" in result


run_repro(run_scenario)

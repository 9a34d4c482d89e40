"""The primary of a shard with a log copy reaches only the controllers. The failed nodes return, and the shard still refuses writes.

It runs in the simulator, because real processes show it rarely. With --control, the primary crashes instead, and a base copy takes over.
"""
import os, subprocess, sys, tempfile

sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
from cluster import HarnessError, get_variable, log_line, read_file, run_repro

LAST_WRITE = "write via=d key=k3 value=4 for=15s"


def run_scenario(is_control):
    fault = ["crash a"] if is_control else ["partition first=(a) second=(b,c,d,e)", "write via=a key=k2 value=3 for=1s"]
    commands = ["create-cluster nodes=5", "write via=a key=k0 value=1 for=250ms", "trim-log a", "hold kind=snapshot", "crash b c",
                "write via=a key=k1 value=2 for=300ms", *fault, "start b c", LAST_WRITE, "show-shard", "heal", "converge"]
    with tempfile.TemporaryDirectory() as directory:
        executable, path = os.path.join(directory, "simulation.test"), os.path.join(directory, "testdata", "survivor.txt")
        subprocess.run(["go", "test", "-c", "-o", executable, "./tests/simulation"], cwd=get_variable("SYNCSET_SOURCE"), check=True)
        os.mkdir(os.path.dirname(path))
        with open(path, "w") as file:
            file.write("\n".join(command + "\n----\n" for command in commands))
        subprocess.run([executable, "-test.run", "^TestScenarios$", "-rewrite"], cwd=directory, check=True)
        output = read_file(path).decode().split(LAST_WRITE + "\n----\n")[1]
    log_line(output)
    result = output.splitlines()[0]
    if "pending" not in result and "created" not in result:
        raise HarnessError(f"the last write has result={result!r}, expected pending or created")
    return "pending" in result


run_repro(run_scenario)

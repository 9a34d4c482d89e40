"""Replays the simulator's seeds that are known to fail. A change of the simulated code can give a seed another schedule."""

import os
import re
import subprocess
import sys

SEEDS = (40736, 165232, 184160, 190561, 501289)

violation_count = 0
for seed in SEEDS:
    command = ["go", "test", "./tests/simulation", "-run", "TestReplay", "-seed", str(seed)]
    result = subprocess.run(command, cwd=os.environ["SYNCSET_SOURCE"], capture_output=True, text=True, check=False)
    if violation := re.search(r"\w+ violated: .{0,60}", result.stdout):
        print(f"{seed=}: {violation[0]}")
        violation_count += 1
    elif result.returncode != 0:
        print(result.stderr)
        sys.exit(2)
sys.exit(1 if violation_count else 0)

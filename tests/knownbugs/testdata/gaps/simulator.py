"""Runs a scenario in the simulator of the checkout."""
import os, subprocess, tempfile

from cluster import get_variable, log_line, read_file


def run_commands(commands, observed_command):
    """Returns the first line that observed_command prints."""
    with tempfile.TemporaryDirectory() as directory:
        executable, path = os.path.join(directory, "simulation.test"), os.path.join(directory, "testdata", "scenario.txt")
        subprocess.run(["go", "test", "-c", "-o", executable, "./tests/simulation"], cwd=get_variable("SYNCSET_SOURCE"), check=True)
        os.mkdir(os.path.dirname(path))
        with open(path, "w") as file:
            file.write("\n".join(command + "\n----\n" for command in commands))
        subprocess.run([executable, "-test.run", "^TestScenarios$", "-rewrite"], cwd=directory, check=True)
        output = read_file(path).decode().split(observed_command + "\n----\n")[1]
    log_line(output)
    return output.splitlines()[0]

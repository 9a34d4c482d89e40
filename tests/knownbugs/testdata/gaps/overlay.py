"""Runs a Go test file of a script inside a package of the product. Needs Go."""
import json, os, subprocess, tempfile

from cluster import HarnessError, log_line

ROOT_DIRECTORY = os.path.normpath(os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../../.."))


def run_overlay_test(package, test_path, test_name):
    """Returns whether test_name fails. It must log a line with "result="."""
    package_directory = os.path.join(ROOT_DIRECTORY, package)
    with tempfile.NamedTemporaryFile("w", suffix=".json") as overlay_file:
        json.dump({"Replace": {os.path.join(package_directory, os.path.basename(test_path)): test_path}}, overlay_file)
        overlay_file.flush()
        output = subprocess.run(["go", "test", "-v", "-count=1", "-overlay", overlay_file.name, "-run", test_name],
                                cwd=package_directory, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True).stdout
    log_line(output)
    if "result=" not in output:
        raise HarnessError(f"{test_name} has reported no result")
    return f"--- FAIL: {test_name}" in output

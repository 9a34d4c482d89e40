"""At twice the capacity, clients that time out after 300 ms and reconnect leave less than 70% of it as goodput.

The cluster has three cores and the load generator four others.
--control: the clients time out after 5 s.
"""
import os, re, signal, subprocess, sys, tempfile

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
from cluster import HarnessError, get_variable, log_line, poll_until, read_file, run_repro

TIMELINE_TIMEOUT, MEASURED_SECONDS, MIN_GOODPUT_RATIO = 90, range(4, 10), 0.7


def parse_operation_counts(timeline):
    """Returns the writes and reads of each second of the overload."""
    return {int(second): int(writes) + int(reads) for second, writes, reads in re.findall(r"^ +(\d+) +(\d+) +(\d+) ", timeline, re.MULTILINE)}


def run_scenario(is_control):
    cores = list(map(str, sorted(os.sched_getaffinity(0))))
    if len(cores) < 7:
        raise HarnessError(f"{len(cores)} cores are available, expected at least 7")
    with tempfile.TemporaryDirectory(prefix="syncset-short-timeouts-", ignore_cleanup_errors=True) as directory:
        output_path = os.path.join(directory, "output")
        arguments = ["taskset", "--cpu-list", ",".join(cores[3:7]), get_variable(), "scenario", "overload", "--nodes", "3", "--cpus", ",".join(cores[:3]),
                     "--warm-up", "1s", "--baseline", "3s", "--request-timeout", "5s" if is_control else "300ms", "--svg", "",
                     "--data-dir", os.path.join(directory, "data")]
        with open(output_path, "wb") as output_file:
            popen = subprocess.Popen(arguments, stdout=output_file, stderr=output_file, start_new_session=True)

        def read_timeline():
            return read_file(output_path).decode(errors="replace")

        try:
            poll_until(lambda: MEASURED_SECONDS.stop in parse_operation_counts(read_timeline()) or popen.poll() is not None, TIMELINE_TIMEOUT, 0.5)
            timeline = read_timeline()
            operation_counts, capacity_match = parse_operation_counts(timeline), re.search(r"^capacity: (\d+)", timeline, re.MULTILINE)
            if not capacity_match or MEASURED_SECONDS.stop not in operation_counts:
                raise HarnessError(f"the timeline is incomplete after timeout={TIMELINE_TIMEOUT}s:\n{timeline[-1500:]}")
            goodput = sum(operation_counts[second] for second in MEASURED_SECONDS) / len(MEASURED_SECONDS)
            log_line(f"goodput={goodput:.0f} and capacity={capacity_match[1]} operations per second")
            return goodput < MIN_GOODPUT_RATIO * int(capacity_match[1])
        finally:
            if popen.poll() is None:
                os.killpg(popen.pid, signal.SIGKILL)
                popen.wait()


run_repro(run_scenario)

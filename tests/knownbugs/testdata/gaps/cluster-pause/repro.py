"""After a 7 s pause of every process, reconnecting TLS clients keep the cluster from draining its backlog.

The cluster has one core and the load generator another, so the rate is a quarter of the scenario's default.
--control: 200 clients offer the same rate, so few have to reconnect.
"""
import os, re, signal, subprocess, sys, tempfile

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
from cluster import HarnessError, get_variable, log_line, poll_until, read_file, run_repro

RATE, CONNECTION_COUNT, CONTROL_CONNECTION_COUNT = 1500, 15_000, 200
START_TIMEOUT, DRAIN_TIMEOUT, DRAINED_SECOND_COUNT = 70, 100, 5


def has_drained(timeline):
    """Reports whether the last seconds after the pause completed writes, and no request took a second."""
    rows = [row for row in timeline.partition("all processes resume")[2].split("\n")[1:-1] if re.match(r" +\d+ +\d+ ", row)]
    return len(rows) >= DRAINED_SECOND_COUNT and all(
        int(row.split()[1]) > 0 and max(map(float, [row.split()[5], *re.findall(r"waited up to (\d+) ms", row)])) < 1000
        for row in rows[-DRAINED_SECOND_COUNT:])


def run_scenario(is_control):
    cores = sorted(os.sched_getaffinity(0))[-2:]
    with tempfile.TemporaryDirectory(prefix="syncset-cluster-pause-", ignore_cleanup_errors=True) as directory:
        output_path = os.path.join(directory, "output")
        arguments = ["taskset", "--cpu-list", cores[0], get_variable(), "scenario", "cluster-pause", "--cpus", cores[-1], "--rate", RATE, "--svg", "",
                     "--connections", CONTROL_CONNECTION_COUNT if is_control else CONNECTION_COUNT, "--data-dir", os.path.join(directory, "data")]
        with open(output_path, "wb") as output_file:
            popen = subprocess.Popen(list(map(str, arguments)), stdout=output_file, stderr=output_file, start_new_session=True)

        def read_timeline():
            return read_file(output_path).decode(errors="replace")

        try:
            poll_until(lambda: "all processes resume" in read_timeline() or popen.poll() is not None, START_TIMEOUT)
            if "all processes resume" not in read_timeline():
                raise HarnessError(f"the pause has not ended within timeout={START_TIMEOUT}s:\n{read_timeline()[-1500:]}")
            poll_until(lambda: has_drained(read_timeline()) or popen.poll() is not None, DRAIN_TIMEOUT, 0.5)
            timeline = read_timeline()
            log_line("the timeline ends with:\n" + "\n".join(timeline.splitlines()[-DRAINED_SECOND_COUNT:]))
            if popen.poll():
                raise HarnessError(f"the scenario exited with {popen.returncode}")
            return not has_drained(timeline)
        finally:
            if popen.poll() is None:
                os.killpg(popen.pid, signal.SIGKILL)
                popen.wait()


run_repro(run_scenario)

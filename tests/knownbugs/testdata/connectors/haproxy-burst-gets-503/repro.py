"""deploy/haproxy.cfg answers 503 to the part of a burst that exceeds net.core.somaxconn. --control leaves that limit above the burst.

It must run in its own network namespace. The nodes are replaced by a constant response, and the limits are scaled down.
"""

import collections
import os
import re
import signal
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
from cluster import IS_CONTROL, SOURCE, HarnessError, run_reproduction

CLIENT_COUNT, PORT = 300, 8443
REQUEST = b"PUT / HTTP/1.1\r\nHost: proxy\r\n\r\n"


def reproduce():
    if subprocess.run(["ip", "route"], capture_output=True, check=True).stdout:
        raise HarnessError("the network namespace has routes, expected a new one")
    Path("/proc/sys/net/core/somaxconn").write_text("4096" if IS_CONTROL else "64")
    content = Path(SOURCE, "deploy/haproxy.cfg").read_text()
    content = content[: content.index("    http-reuse always")] + "    http-request return status 200\n"
    content = re.sub(r"bind :443.*", f"bind 127.0.0.1:{PORT}", content).replace("global\n", "global\n    nbthread 1\n")
    content = re.sub(r"maxconn (\d+)", lambda match: f"maxconn {int(match[1]) // 100}", content)
    with tempfile.NamedTemporaryFile("w") as configuration_file:
        configuration_file.write(content)
        configuration_file.flush()
        proxy = subprocess.Popen(["haproxy", "-db", "-f", configuration_file.name])
        try:
            time.sleep(3)
            connections = []
            for _ in range(CLIENT_COUNT):
                connections.append(socket.create_connection(("127.0.0.1", PORT), timeout=30))
                connections[-1].sendall(REQUEST)
                connections[-1].recv(4096)
            proxy.send_signal(signal.SIGSTOP)  # All requests then arrive at once.
            time.sleep(0.5)
            for connection in connections:
                connection.sendall(REQUEST)
            proxy.send_signal(signal.SIGCONT)
            statuses = collections.Counter(connection.recv(4096)[9:12].decode() for connection in connections)
        finally:
            proxy.kill()
    print(f"{statuses=}")
    return statuses["200"] != CLIENT_COUNT


if __name__ == "__main__":
    run_reproduction(reproduce)

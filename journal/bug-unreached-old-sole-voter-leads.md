# The image of a single controller leads if no process tells it of its peers

**Found by** a model-run test of what [an earlier fix](bug-old-disk-of-first-controller.md) left open.
The first of three controllers returned with an image from when it was the only one. The other two were down, and the nodes were paused while a new node started. It led with the old state, and all nodes exited with "has lost committed changes". Without the pause none did.

**Cause.** A restarted sole voter [waits for a first request](bug-first-controller-image-after-power-cut.md), and elects itself if that names no newer voters.

**Why it is open.** Its disk equals that of a real single controller. A longer wait would delay every restart of such a controller, and still leave a window.

**Test.** `tests/knownbugs/testdata/gaps/unreached-old-sole-voter-leads/repro.py`, which is expected to fail.

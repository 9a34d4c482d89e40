# Users within the limits kept a new controller from joining

**Found by** a model-labelled review, and then reproduced. 1,410 users with 100 grants of 500 bytes each made a snapshot of 71 MiB. A controller with an empty disk then never caught up.

**Cause.** A snapshot travels in one frame of at most 64 MiB. The metadata limit does not count users, and the limit on grants allows over 120 MiB of text.

**Fix.** A change that adds users or lengthens grants gets 400 if all users would exceed 40 MiB when encoded. The same run now stops at 795 users, and the controller joins.

**Test.** `TestUsersFitIntoAControllerSnapshot`, seen to fail without the fix.

**Cost and limits.** One new limit. The node checks it, so concurrent requests and restored users can exceed it, and old passwords are exempt so that a rotation always works.
A state that is already above 64 MiB still cannot be sent; removing users helps after the next snapshot. Sending snapshots in chunks would remove the cause, and needs a new message.

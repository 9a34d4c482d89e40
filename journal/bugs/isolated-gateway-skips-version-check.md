# An isolated gateway ignored a new `version_time_unit`

**Found by** a model-run test of the connectors. 30 s after the setting was acknowledged, a gateway that reached no controller accepted a version three years ahead.

**Cause.** The receiving process checks versions against its own state, which it renewed only after a stalled request.

**Fix.** The polling of [the deleted user's bug](cut-off-process-serves-deleted-user.md), which covers every setting.

**Alternatives and other places.** The primary does not repeat the check, so the setting applies on such a gateway only after its next poll.

**Test.** The gateway cases of `TestProcessWithoutSessionPollsForNewerStates` failed without the fix.

**Cost.** None beyond that polling.

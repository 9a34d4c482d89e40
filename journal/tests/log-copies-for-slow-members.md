# A test of log copies for slow members

This model-run test aimed at [log copies for slow members](../log-copies-for-slow-members.md) on real processes. It found no lost write, and [three ways to end up in one rack](../log-copies-for-slow-members.md#racks), which are fixed.

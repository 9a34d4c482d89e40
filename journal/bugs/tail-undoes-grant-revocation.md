# The tail gave back a grant that the promoted site had revoked

**Found by** a model-run test of the standby site. The old site had set and replaced the same narrow list within the lag. The user could write again, and was not named.

**Cause.** A list of grants was identified by its content, so the old site had also revoked the other site's equal list.

**Fix.** A list is identified by [the change that set it](../user-stamps.md).

**Test.** `TestModelKeepsTheRevocationsOfBothSitesInAFailover` failed without the fix, and has a mutation for it.

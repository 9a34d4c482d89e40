# Six changes of the grants dropped the other site's revocation

**Found by** a model-run test of the standby site. The revoked grant worked after the tail, and after the failback at both sites.

**Cause.** Lists beyond the last four were revoked by their change number, which made a concurrent list look replaced.

**Fix.** One entry covers all lists of a leadership. A list that only the change number revokes is in doubt, so the merge intersects it.

**Test.** `TestModelKeepsTheRevocationsOfBothSitesInAFailover` failed without the fix. `TestModelIntersectsAListThatIsTooOldToBeListed` detects a mutation of the rule.

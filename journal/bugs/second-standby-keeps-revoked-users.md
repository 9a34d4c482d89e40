# A second standby kept the users that the promoted site had revoked

**Found by** a model-run test that followed up earlier finds. The standby switched from the lost source to the promoted site, and both revoked credentials could still read.

**Cause.** Only a user's owner could delete or change it, and that was the lost cluster.

**Fix.** A revocation applies whichever site delivers it. The owner now only decides where clients may change a user. See [the design](../user-stamps.md).

**Test.** `TestModelLosesNoUserInFailoversAndFailbacks` and `TestModelAcceptsNoCredentialAtASiteThatHasReceivedItsRevocation`.

# The tail deleted an unchanged user if the standby was finalized after its promotion

**Found by** a model-run test of the standby site. The user's grants had been changed and set back.

**Cause.** The replica had no stamp. Its derived one was that of the first list, and the tail merged the source's revocations without its user.

**Fix.** Equal replicas take the source's stamp first. The grants of a user that both sites have changed are intersected by the rules of version 5.

**Test.** `TestModelLosesNoUserWheneverTheSitesAreFinalized` failed without the fix. It found three more cases of derived stamps, in failbacks, which are fixed too.

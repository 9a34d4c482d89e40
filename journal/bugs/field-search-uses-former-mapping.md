# A search through a moved alias was refused by the former index's mappings

**Found by** a model-run test of aliases and grants. A gateway that was cut off from the controllers answered 400, "field [depot] is not mapped".

**Cause.** After a failed compilation the search only tried a refresh, which does nothing without the control plane.

**Fix.** The expansion, authorization and compilation of a search run inside `ConfirmRefusal`.

**Test.** `TestOutdatedProcessConfirmsItsStateBeforeARefusal`.

# Salvage took a rejected history's copy for the followed one with the same id

**Found by** a model-run test of the fixes. It is a regression of [comparing a kept copy with a current one](missing-copy-import-rejects-updates.md).

Two diverged histories each rebuilt a copy, and both issued the same id. A salvage of several directories then wrote a line whose import silently replaced an acknowledged write of the followed history.

**Cause.** `salvage` identified a copy by its id alone. A record of the rejected copy thus counted as the followed history's, and so as common.

**Fix.** It identifies a copy by its id and the node id in `node.json`. If that file is unreadable, the copy counts as kept, which permits no additional overwrite.

**Test.** `TestCopyWithTheFollowedIDOnAnotherNodeIsKept`, seen to fail without the fix.

**Elsewhere.** `status` [made the same mistake](status-omits-kept-copy.md), and the node still does.

**Cost.** `salvage` reads one more small file per directory. Servers are unchanged.

# An index administrator took over an alias outside its grants

**Found by** a model-run test of aliases and grants. `PUT /team-1` with a forbidden alias succeeded when it raced with `DELETE /team-1`.

**Cause.** The handler ignored the 403 if the index existed, and sent the creation to get the control plane's 400. A creation also had no condition on which other indices have its aliases.

**Fix.** An existing index is refused without a request. Every attempt is authorized anew, and carries `max_alias_version`, which the state machine checks from cluster version 6 on.

**Test.** `TestCreationIsAuthorizedInTheStateInWhichItCommits`.

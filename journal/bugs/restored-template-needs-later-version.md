# A template of cluster version 3 was restored into version 2

**Found by** a model-run test of the operator's tools. Writes that would have created a matching index then got 400.

**Cause.** A restore validated the settings of indices, but not those of templates.

**Fix.** It refuses such a template before it changes anything, and names it and the setting.

**Not chosen.** The whole validation of a new template. It depends on the number of nodes, so it could refuse a restore into a smaller cluster.

**Test.** `TestRestoredTemplateNeedsTheClusterVersionOfItsSettings` fails without the fix.

**Cost.** Such a restore needs `finalize-upgrade` first, or must omit the global state.

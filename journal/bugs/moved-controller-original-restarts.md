# The old host of a moved controller causes elections without end

**Symptom.** A model-run test of the operator's tools found it. There were 94 elections in 40 s, and no rebuild.

**Cause.** A controller looked for its duplicate only at the address in its own log, which for the original is its own. The two processes then
superseded each other's generation.

**Fix.** Before a recovering controller counts a newer report that lists it at another address, it asks that address. It stops if a process with its
id answers.

**Test.** `TestOriginalOfMovedControllerStops` failed without the check.

**Cost and limits.** Each address is asked once, so a moved controller that is unreachable at that moment is missed.

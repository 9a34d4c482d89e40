# A smaller node

[Polling](polling.md) doubled the median latency to save half a core, and never engaged behind gateways. It is deleted; `4e7be89` is the last commit that has it.

# A restart during `add-controller` leaves no leader

**Symptom.** A model-run test of the controllers' fixes found this regression of `d3e94e7` with random faults. A group of one or two added a controller, and a voter restarted
before the new one had stored its initialization. All controllers ran, but none led.

**Cause.** The leader announced the promotion before it initialized the new controller. The restarted voter then needed that controller's report, which it gives only once
a leader has initialized it.

**Fix.** The announcement follows the initialization.

**Test.** `TestUninitializedControllerIsNotAnnounced` failed before the fix.

**Cost.** None.

# Requests that exceeded their quantum starved bulk work

**Found by** a change to [admission control](../admission_control.md) after which an overloaded loop had no idle moments.

**Symptom.** Batches beside an overload were never answered, although they are promised 1.5% of the loop.

**Cause.** The step in which a point request exceeded its quantum was charged to the bulk class, although it had run on the point class's share. New requests start as point work,
so the charge did not restrain them. It only put the bulk class further behind, and only an idle turn resets the shares. A step that the kernel interrupted had the same effect.

**Fix.** The request is demoted after its step has been charged.

**Test.** `SchedulerTest.RequestsThatExceedTheirQuantumInOneStepDoNotStarveBulkWork`. Before the fix, bulk work got 90 µs beside 500 ms of such requests.

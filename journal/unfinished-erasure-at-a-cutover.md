# A cut-over dropped an unfinished erasure

A model tester read this in the code. `attest erase` had timed out, and said that the tasks would still apply its request. A cut-over then replaced them, and the merchant kept its total.

**Cause.** The cut-over copied only tombstones, and a task that has not applied a request has none.

**Fix.** A request that some old task has not reported is a printed loss, before the replay and again after the fence. The old workers can finish it, or the operator repeats `attest erase` afterwards.

Turning the request into tombstones was rejected. A task can have found nothing, committed later payments of the merchant, and died before its report. Those would be deleted silently.

**Cost.** A cut-over during an erasure must be repeated.

**Test.** `RestoreSimulationTest.unfinishedErasureOfTheOldApplicationIsFinishedOrAccepted`.

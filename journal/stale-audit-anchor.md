# A checkpoint recorded a deposed leader's end

**Found by** the simulation with stale metadata, as a halt on an intact log. It looked like the effect of a torn transaction four seconds earlier, which was the wrong guess.

**Cause.** The audit read a task's results from the real leader, and then took their end from a deposed one. The checkpoint said that they ended before their first offset. The search of a shared output then found records that no later index counts. The same anchor also hides a later loss of those results.

**Fix.** An audit passes only if the reported end is above the results that it has read. Otherwise it is repeated.

**Test.** `ResultAttributionTest#lostResultHaltsTheTaskAfterADeposedLeaderHasAnsweredItsAudit`.

**Not changed.** A new owner bounds its predecessor's results by a reported end too, and reads none of them if no election or open transaction makes them suspect. That was judged from the code, and not reproduced.

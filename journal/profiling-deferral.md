# Compiling a restart without profiling code

**Problem.** A restart is CPU time in a new JVM. HotSpot's first tier emits code that counts branches and types (tier 3), and a restart ends before the optimizing compiler has used those counts. With `-XX:TieredStopAtLevel=2`, which omits only the counting, a restarted worker caught up after 6.2 s instead of 11.3.

Version 0.4.0 tried to get that by writing -1 into `Tier3DelayOn` and `Tier3DelayOff`. No checked run showed a gain, so [it was removed](launcher-options.md#writes-into-hotspots-flags).

**Cause of the missing gain.** `-XX:+PrintCompilation` showed 170 compilations a second in tier 3 during that deferral, and they were the hot methods. HotSpot ignores both limits for a method that has ten times its threshold (`TieredOldPercentage`), and for a loop at its first notification. So only the code that did not matter was spared. With those two flags changed too, the first 8 s had 8 such compilations.

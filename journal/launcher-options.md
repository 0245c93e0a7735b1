# The launcher's JVM options

A model tester and a model reviewer found three bugs in how `attest payments` starts its JVM.

## The class archive took a second heap

With `JAVA_OPTS="-Xms1g -Xmx1g -XX:+AlwaysPreTouch"`, a first start used 2,518 MB instead of 1,166. A container would be killed at every start, because the archive is never finished.

**Cause.** The JVM that writes the archive gets the user's options, since the archive must match them.

**Fix.** It gets `-Xms16m -XX:-AlwaysPreTouch` through `_JAVA_OPTIONS`, the only source that overrides all others. The tester also proposed `-Xmx256m`. That was left out: the maximum decides whether pointers are compressed, and a JVM with another width ignores the archive. An untouched maximum costs no memory.

**Test.** `LauncherTest#classArchiveTakesNoSecondHeap`.

## Writes into HotSpot's flags

Until a restarted worker had caught up, it wrote -1 into two of the JVM's flags through raw pointers.

| Measurement | With the writes | Without |
| --- | --- | --- |
| [Three workers, results not checked, load average 70 to 150](restart-order.md#changes) | 3.24 s | 3.79 s |
| [One worker, checked](failures-at-peak.md) | 3.8 s | 3.5 s |

Identical runs of the first series differed by up to 1.6 times, so neither shows a gain. Undefined behaviour in every production process needs better evidence than that. The code was removed. It [returned](profiling-deferral.md) once the reason for the missing gain was found.

## An option named a removed method

`dontinline` for `TaskExecution::runStep` had matched nothing since that method moved to `StreamTimeOrder`, and HotSpot does not warn. Every figure of 0.4.0 was measured without it, so it was deleted and not renamed. Whether the successor gains from it is not measured.

**Test.** `LauncherTest#compilerOptionsNameExistingMethods` checks each name that has no wildcard.

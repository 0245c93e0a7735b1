# The tests on 8 cores

**Problem.** The tests were written for 32 cores, where CI took 21 minutes. CI now has 8 cores and 90 minutes.

**What they need.** Measured on a 32-core VM whose cores are slow and shared, partly beside other runs:

| Part | CPU minutes | Time of its classes |
| --- | --- | --- |
| Static checks, and the tests of all modules but `attest-faults` | 50 | |
| Unit tests and simulations of `attest-faults` | 121 | |
| 90 classes on real processes | over 139 | about 105 minutes |
| The eight longest such classes | not measured | 80 minutes |

With the former forks, 8 cores would run two unit JVMs and three on real processes. That predicts over 90 minutes; it was not run to its end.

**Options.**

| Option | Result |
| --- | --- |
| Only more forks | Chosen too: one for every 2 cores, which the tests already support. More would starve the classes on real processes, which keep about 2 cores busy |
| Only C1 for the commands that tests run | Chosen too. `attest status` takes 3.0 instead of 5.4 CPU seconds. Test workers and brokers already ran so. It changes the tests' timing |
| A class archive for those commands | 1.7 s. Not built: it needs a build step, and the launchers of earlier releases would inherit the option |
| Fewer seeds or rounds | Rejected: the tests would be weaker |
| The eight longest classes behind the profile `large` | Chosen. Each takes 7 to 13 minutes, because its tests run one command after another |

**Result.** On 0898d20a, CI passed in 45 minutes on 8 cores, with 268 CPU minutes. The eight classes passed on the VM, in 4 to 11 minutes each. So did `BacklogChaosIT` and `EpochExhaustionIT`. `FleetChaosIT` [passed later](testers-of-the-release.md#campaigns), with 8 GB, but here gave no verdict: its checker exhausted the test's own heap of 1 GB. A second run with 5 GB had checked 3.4 million results without a violation when it was stopped by accident, after 12 of its 14 faults.

**Cost.** CI no longer runs most tests of restores from exports, nor those of log damage and failed records, on real processes. Their simulations stay. Someone must run `mvn verify -Plarge` on a large machine before a release.

**Wrong guess.** A first run on the VM failed in 16 classes. No product bug was involved: its offline repository lacked a dependency of two earlier releases, and its ephemeral ports began at 16,384, inside the range of `FreePorts`. On such a machine, lower `FIRST_PORT` and `BLOCK_COUNT`.

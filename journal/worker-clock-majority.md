# Fast brokers still expired the window

**Found by** the developer of [the first fix](fast-broker-clock.md), as three cases of `MissingEvidenceTest`.

**Cause.** Only a jump of over an hour was compared, and only with the owner's clock.

**Fix.** A task's time cannot cross the workers' time plus an hour, in steps of any size. The workers' time is that of their majority: heartbeats carry each wall clock, and the leader heartbeat carries the one on which most agree. Without a majority, or at feature level 1, it is the owner's.

**Cost.** About 10 bytes per heartbeat. If most workers, or the only one, are over an hour slow, a task with a backlog stays behind until the clocks are corrected. One slow worker among three no longer waits at a gap.

**Open.** Each remaining case has the same observations as a history that must run.

| Case | The other history |
| --- | --- |
| Most workers are as fast as the brokers | That time has passed |
| A task's first timestamp is in the future, and later ones rise in steps below an hour | The workers are slow (`ClockAndPartitioningIT`) |

**The same mistake.** A step of the brokers' clock ended the truncation delay at once. The schedule now also needs the workers' clock to have moved by the delay. A step of both still shortens it.

**Tests.** `WorkerClockTest`, `TruncationDelayTest.stepOfTheBrokerClocksDoesNotShortenTheDelay`.

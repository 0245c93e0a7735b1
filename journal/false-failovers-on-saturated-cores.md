# False failovers on saturated cores

**Question.** A worker that pauses for 300 ms is fenced. Does that feed an overload when three workers share a core?

**Measurement.** Six workers and two busy loops shared two cores, from a cold start under load, so that inputs waited up to 16 s. In two runs of 75 and 105 s, seven suspicions were refuted, and **no live worker was declared dead.** Each suspicion lengthens that worker's timeout, and many of them turn the verdicts off ([overload.md](overload.md)).

| Option for a first pause | Why not |
| --- | --- |
| A longer timeout | Every power loss stalls for that much longer |
| The watcher opens a TCP connection, which the kernel of a paused process accepts, and then leaves the verdict to the heartbeats | It keeps the time for a power loss, but a process that stays paused is replaced after 1 s instead of 0.3 s. `PeerVerdictTest` requires 350 ms for that |
| A timeout in proportion to the worker's own recent pauses | It does not cover the first pause, and the runs showed no later one to prevent |

After 300 ms, nothing tells a pause of 450 ms from an endless one. So `PeerVerdictTest#firstShortPauseFencesNoWorker` and the replacement of a paused worker within 350 ms exclude each other, and the first stays an expected failure. A deployment with such pauses raises `failure.timeout.ms`.

**Attempt.** [A longer timeout until the first report](../experiments/first-pause/README.md) was built. `firstShortPauseFencesNoWorker` passed. A worker without power was replaced after 570 to 590 ms instead of at most 350, and four other tests of `PeerVerdictTest` failed. It was withdrawn.

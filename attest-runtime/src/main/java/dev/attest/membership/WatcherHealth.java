package dev.attest.membership;

/**
 * How far a watcher can trust the silence of a neighbor.
 *
 * @param observedMs the time since the last pause of this process
 * @param isolatedMs the time for which all of several neighbors have been silent, or 0
 * @param isLogReachable whether this worker has not been cut off from Kafka lately
 * @param overload the recent needless suspicions in the whole application. From 1 on, only heartbeats give verdicts; from 2 on,
 *     no further suspicion is needed to measure it
 */
record WatcherHealth(long observedMs, long isolatedMs, boolean isLogReachable, double overload) {}

package dev.attest.membership;

/**
 * One observer's verdict on a worker process. {@link Member} makes every transition:
 *
 * <pre>
 * Expected, Dead  -> Alive    a heartbeat, once one has had details; never after an announced exit
 * Alive          <-> Leaving  a heartbeat that starts or stops refusing tasks
 * Alive, Leaving  -> Stalled  no progress for the progress timeout, while most other members make some
 * Stalled         -> Alive    a heartbeat that reports progress
 * any             -> Dead     silence, an announced exit, or a newer process on its directory
 * </pre>
 */
public sealed interface MemberState {
    /** A control record names it, or it has not reported its copies yet. */
    record Expected() implements MemberState {}

    /** It sends heartbeats and makes progress. */
    record Alive() implements MemberState {}

    /** It accepts no task, usually because it exits once its own are handed over. */
    record Leaving(long sinceMs) implements MemberState {}

    /** It loses its tasks, and its sessions are fenced. */
    sealed interface Failed extends MemberState {
        long sinceMs();
    }

    /** It sends heartbeats but makes no progress. */
    record Stalled(long sinceMs) implements Failed {}

    /** It is silent or has ended. */
    record Dead(long sinceMs) implements Failed {}
}

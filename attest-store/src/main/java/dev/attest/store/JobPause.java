package dev.attest.store;

/** Lets one processing thread pause the flushes, merges and scrubs that would share its core ({@code journal/commit-latency.md}). */
public interface JobPause {
    /** Replaces this thread's earlier request. Jobs pause only while as many threads ask for it as there are cores. */
    void pauseJobs(long durationMs);
}

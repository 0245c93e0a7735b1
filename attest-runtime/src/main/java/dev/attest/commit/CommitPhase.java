package dev.attest.commit;

/** The consecutive parts of a record's wait, from its append to its visible result. */
public enum CommitPhase {
    /** The time between two commits' input. A record waits for half of it on average. */
    WAIT_FOR_FETCH,
    /** Until the last broker has answered. Only a thread that fetches once per commit has it. */
    FETCH,
    /** After the last response, or all processing since the last commit if fetches are periodic. */
    PROCESS,
    /** For the producer and its previous markers, after the input is processed. */
    WAIT_FOR_WRITER,
    /** Sealing the write buffers and encoding the batches. */
    ENCODE,
    /** Zero if the partitions were added ahead of time, or by their only leader. */
    ADD_PARTITIONS,
    PRODUCE,
    END_TRANSACTION,
    /** Until every partition's last stable offset has passed the records. Sampled, and only while the trace is logged. */
    MARKERS
}

package dev.attest.control;

/** A fact that one recovery step has established for the later ones. The names are part of the stored format. */
public enum HaltNote {
    /** A reseed has begun, so readable results are compared with the state. */
    UNVERIFIED,
    /** A reseed is complete, so the commits name offsets of this changelog. */
    RESEEDED,
    /** Commits can have been lost, or the topics are mirrors, which lag independently. */
    DIVERGED,
    /** A position was moved after the comparison with the results, whose offsets no longer apply. */
    MOVED,
    /** A disk has imports that the changelog and the import topic have lost. */
    IMPORT_ON_DISK,
    /** Nothing orders a disk's state and the log's, so the operator must select one. */
    UNORDERED,
    /** A reseed has left the earlier commits for a rewind. The resume deletes them. */
    UNTRUNCATED,
    /** A cut-over has fenced the task, so another application can have written later results. */
    REPLACED,
    /** An application that has replaced the task has another output. */
    OTHER_OUTPUT,
    /** An application that has replaced the task was reset with imports or erasures that the task can lack. */
    IMPORTS_RESET
}

package dev.attest.task;

/** The outcome of verifying a copy against the log, with the finding that led to it. */
public record Verdict(Kind kind, String reason) {
    /** What happens to the local state. */
    public enum Kind {
        REUSE,
        REPLAY,
        REBUILD,
        HALT
    }
}

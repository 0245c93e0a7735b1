package dev.attest.store;

/**
 * What a task directory proved when it was opened.
 *
 * @param detail the finding in words, with the file name and the expected and actual values
 */
public record Evidence(Kind kind, String detail) {
    /** The findings. Only {@link #INTACT} has a commit. */
    public enum Kind {
        /** A valid manifest of this task, with all its files. */
        INTACT,
        /** No manifest. */
        ABSENT,
        /** A bad checksum, a missing, short or swapped file, or another task's directory from the same log. */
        DAMAGED,
        /** Another cluster ID or changelog topic ID, or a newer format. The files must be kept. */
        FOREIGN
    }
}

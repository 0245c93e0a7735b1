package dev.attest.bench.system;

/** Follows the placement of one job's tasks. */
public interface AssignmentReader extends AutoCloseable {
    /** Returns the latest assignment, which can be a few seconds old. */
    Assignment readAssignment();

    @Override
    default void close() {}
}

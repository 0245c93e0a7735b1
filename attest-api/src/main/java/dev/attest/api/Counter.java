package dev.attest.api;

/** A metric of the application. The worker publishes an increment once its call has committed, so a retry counts once. */
public interface Counter {
    /** Adds 1. Like a write, it is permitted only in a processor or a handler, and discarded if that throws. */
    void increment();
}

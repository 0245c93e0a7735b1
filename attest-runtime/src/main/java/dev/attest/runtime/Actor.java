package dev.attest.runtime;

/** A state machine that one thread, or the simulation, drives. */
public interface Actor {
    /**
     * Does a bounded amount of work without waiting for the network.
     *
     * @return the milliseconds until the next step is due, unless the actor is woken earlier; 0 if work remains
     */
    long step();
}

package dev.attest.testkit.simulation;

/** Unwinds the stack of a simulated process that has ended. Only the test that drives the process catches it. */
public final class SimulatedCrash extends Error {
    public SimulatedCrash() {
        super("the simulated process has ended", null, false, false);
    }
}

/** The properties that must hold after every event of a simulation, one class each. */
@NullMarked
package dev.attest.faults.simulation.invariant;

import org.jspecify.annotations.NullMarked;

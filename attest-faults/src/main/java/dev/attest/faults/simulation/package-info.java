/** The seeded simulation of the production runtime and store. Start at {@link dev.attest.faults.simulation.Simulation}. */
@NullMarked
package dev.attest.faults.simulation;

import org.jspecify.annotations.NullMarked;

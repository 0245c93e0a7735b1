/** The applications that the simulation runs, each with its input generator and an independent model. */
@NullMarked
package dev.attest.faults.simulation.workload;

import org.jspecify.annotations.NullMarked;

/** What the simulation observes: its events, the committed history and the counts of what it reached. */
@NullMarked
package dev.attest.faults.simulation.history;

import org.jspecify.annotations.NullMarked;

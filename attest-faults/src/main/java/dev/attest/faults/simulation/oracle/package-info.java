/** What readers of the outputs must see after damage to the log. */
@NullMarked
package dev.attest.faults.simulation.oracle;

import org.jspecify.annotations.NullMarked;

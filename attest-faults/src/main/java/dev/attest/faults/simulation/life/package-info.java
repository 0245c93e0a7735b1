/** The jobs of {@code simulate --life}, their versions, and their models on plain maps. */
@NullMarked
package dev.attest.faults.simulation.life;

import org.jspecify.annotations.NullMarked;

/** The parts of the payments job that the peer implementations share. */
@NullMarked
package dev.attest.bench.peer;

import org.jspecify.annotations.NullMarked;

/** The benchmark of stalls: the longest wait of any input across a fault under load. */
@NullMarked
package dev.attest.bench.recovery;

import org.jspecify.annotations.NullMarked;

/** The brokers, input topics and worker processes that both benchmarks use. */
@NullMarked
package dev.attest.bench.testbed;

import org.jspecify.annotations.NullMarked;

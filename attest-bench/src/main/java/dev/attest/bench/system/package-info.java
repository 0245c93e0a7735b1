/** The systems under test, each driven through its command line and Kafka alone. */
@NullMarked
package dev.attest.bench.system;

import org.jspecify.annotations.NullMarked;

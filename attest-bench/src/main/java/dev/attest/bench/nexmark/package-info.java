/** The auction queries of Nexmark, on the DSL and on Kafka Streams. */
@NullMarked
package dev.attest.bench.nexmark;

import org.jspecify.annotations.NullMarked;

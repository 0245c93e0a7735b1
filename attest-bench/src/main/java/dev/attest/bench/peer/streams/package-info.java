/** The payments job on Kafka Streams, tuned. attest-bench/README.md gives the reason for each setting. */
@NullMarked
package dev.attest.bench.peer.streams;

import org.jspecify.annotations.NullMarked;

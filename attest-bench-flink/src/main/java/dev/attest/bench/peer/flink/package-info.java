/** The payments job on Apache Flink, tuned. attest-bench/README.md gives the reason for each setting. */
@NullMarked
package dev.attest.bench.peer.flink;

import org.jspecify.annotations.NullMarked;

/** The benchmark of one worker: events per second, CPU, memory, disk and latency. */
@NullMarked
package dev.attest.bench.throughput;

import org.jspecify.annotations.NullMarked;

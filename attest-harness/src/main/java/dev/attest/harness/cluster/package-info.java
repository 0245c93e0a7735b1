/** Apache Kafka brokers and workers as child processes. */
@NullMarked
package dev.attest.harness.cluster;

import org.jspecify.annotations.NullMarked;

/** A proxy that injects network faults between Kafka clients and brokers on one machine. */
@NullMarked
package dev.attest.harness.proxy;

import org.jspecify.annotations.NullMarked;

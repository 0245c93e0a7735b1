/** The configuration of a worker and of its Kafka clients. */
@NullMarked
package dev.attest.config;

import org.jspecify.annotations.NullMarked;

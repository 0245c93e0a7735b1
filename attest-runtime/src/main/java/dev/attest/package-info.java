/** Runs an {@link dev.attest.api.Application} on Apache Kafka. Start at {@link dev.attest.Attest}. */
@NullMarked
package dev.attest;

import org.jspecify.annotations.NullMarked;

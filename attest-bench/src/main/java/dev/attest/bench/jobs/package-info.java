/** Times library jobs other than payments beside their Kafka Streams equivalents. */
@NullMarked
package dev.attest.bench.jobs;

import org.jspecify.annotations.NullMarked;

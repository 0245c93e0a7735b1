/** The rules of a fence, which run on Kafka and on the simulated log alike. */
@NullMarked
package dev.attest.log.fence;

import org.jspecify.annotations.NullMarked;

/** Times the windowed set through the store's public interface, without Kafka. */
@NullMarked
package dev.attest.bench.store;

import org.jspecify.annotations.NullMarked;

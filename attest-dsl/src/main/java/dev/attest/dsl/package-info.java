/** Streams, tables, windows and joins. Start with {@link dev.attest.dsl.StreamsBuilder}. */
@NullMarked
package dev.attest.dsl;

import org.jspecify.annotations.NullMarked;

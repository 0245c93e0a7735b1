/** The key-value store: an in-memory log of versions above key-ordered runs. */
@NullMarked
package dev.attest.store.kv;

import org.jspecify.annotations.NullMarked;

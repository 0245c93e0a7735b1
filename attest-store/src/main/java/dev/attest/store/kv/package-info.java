/** The key-value store: a hash table of cells above key-ordered runs. */
@NullMarked
package dev.attest.store.kv;

import org.jspecify.annotations.NullMarked;

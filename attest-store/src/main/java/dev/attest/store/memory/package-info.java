/** Memory outside the heap for filters and indexes, and the limit that the machine sets for it. */
@NullMarked
package dev.attest.store.memory;

import org.jspecify.annotations.NullMarked;

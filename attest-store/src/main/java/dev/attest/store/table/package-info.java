/** The contract between a task store and each of its named stores. */
@NullMarked
package dev.attest.store.table;

import org.jspecify.annotations.NullMarked;

/** Stores of immutable named objects, which hold snapshots. */
@NullMarked
package dev.attest.objectstore;

import org.jspecify.annotations.NullMarked;

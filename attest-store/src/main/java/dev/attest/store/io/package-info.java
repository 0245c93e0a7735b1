/** The only path from the store to the disk, and the checksummed block file format. */
@NullMarked
package dev.attest.store.io;

import org.jspecify.annotations.NullMarked;

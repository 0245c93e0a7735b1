/** The local store: committed state on disk, the write buffer above it, and the commit record between them. */
@NullMarked
package dev.attest.store;

import org.jspecify.annotations.NullMarked;

/** Keeps a task's checkpoints in an object store, and loads them. {@code models/snapshots.pml} checks the order of the steps. */
@NullMarked
package dev.attest.snapshot;

import org.jspecify.annotations.NullMarked;

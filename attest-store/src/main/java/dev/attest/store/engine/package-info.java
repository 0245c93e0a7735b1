/** The task store: its manifest, checkpoints and background jobs. */
@NullMarked
package dev.attest.store.engine;

import org.jspecify.annotations.NullMarked;

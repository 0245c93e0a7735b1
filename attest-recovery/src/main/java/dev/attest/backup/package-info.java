/** The commands that request and verify snapshots. */
@NullMarked
package dev.attest.backup;

import org.jspecify.annotations.NullMarked;

/** {@code attest snapshot}. */
@NullMarked
package dev.attest.cli.snapshot;

import org.jspecify.annotations.NullMarked;

/** The entry point of the {@code attest} command. */
@NullMarked
package dev.attest.cli;

import org.jspecify.annotations.NullMarked;

/** The {@code attest} command, and the options that its subcommands share. */
@NullMarked
package dev.attest.cli;

import org.jspecify.annotations.NullMarked;

/** The options, exit codes and output helpers that the commands share. */
@NullMarked
package dev.attest.cli.common;

import org.jspecify.annotations.NullMarked;

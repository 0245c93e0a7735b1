/** The command that shows and directs an upgrade. */
@NullMarked
package dev.attest.cli.upgrade;

import org.jspecify.annotations.NullMarked;

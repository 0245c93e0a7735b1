/** The command that runs a worker. */
@NullMarked
package dev.attest.cli.worker;

import org.jspecify.annotations.NullMarked;

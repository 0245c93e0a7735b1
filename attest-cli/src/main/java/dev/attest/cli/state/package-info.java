/** The commands that read or delete an application's state. */
@NullMarked
package dev.attest.cli.state;

import org.jspecify.annotations.NullMarked;

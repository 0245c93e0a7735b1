/** The operator's ways on after the log was damaged. */
@NullMarked
package dev.attest.cli.recover;

import org.jspecify.annotations.NullMarked;

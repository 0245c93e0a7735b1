/** The commands that generate payments and check their results. */
@NullMarked
package dev.attest.cli.traffic;

import org.jspecify.annotations.NullMarked;

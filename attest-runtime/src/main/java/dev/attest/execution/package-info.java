/** Runs an application's processors for one task, over its write buffer and input cursors. */
@NullMarked
package dev.attest.execution;

import org.jspecify.annotations.NullMarked;

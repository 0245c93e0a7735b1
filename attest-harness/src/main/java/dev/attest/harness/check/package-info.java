/** Checks committed results against an independent model of the payments contract. */
@NullMarked
package dev.attest.harness.check;

import org.jspecify.annotations.NullMarked;

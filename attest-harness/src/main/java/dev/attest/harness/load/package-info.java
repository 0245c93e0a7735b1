/** Generates seeded payment traffic. */
@NullMarked
package dev.attest.harness.load;

import org.jspecify.annotations.NullMarked;

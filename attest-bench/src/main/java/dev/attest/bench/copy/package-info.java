/** The benchmark of new copies of running tasks. */
@NullMarked
package dev.attest.bench.copy;

import org.jspecify.annotations.NullMarked;

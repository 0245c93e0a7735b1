/** The benchmarks, which compare the payments job with its peers. */
@NullMarked
package dev.attest.bench;

import org.jspecify.annotations.NullMarked;

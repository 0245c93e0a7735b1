/** Summaries of repeated measurements: a table, and a plot of waits. */
@NullMarked
package dev.attest.bench.report;

import org.jspecify.annotations.NullMarked;

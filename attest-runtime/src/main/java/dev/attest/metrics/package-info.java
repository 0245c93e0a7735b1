/** Metrics and health checks of a worker. Metrics need the optional dependency on micrometer-core. */
@NullMarked
package dev.attest.metrics;

import org.jspecify.annotations.NullMarked;

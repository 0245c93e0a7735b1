/** Heartbeats, failure detection and the coordinator. Mistakes here cost time, never a wrong result. */
@NullMarked
package dev.attest.placement;

import org.jspecify.annotations.NullMarked;

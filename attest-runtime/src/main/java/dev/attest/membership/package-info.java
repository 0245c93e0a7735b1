/** Heartbeats, the state of each worker process, and the election of the coordinator. */
@NullMarked
package dev.attest.membership;

import org.jspecify.annotations.NullMarked;

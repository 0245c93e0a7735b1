/** The planner: a pure function from the state of the cluster to the next placements. */
@NullMarked
package dev.attest.placement.plan;

import org.jspecify.annotations.NullMarked;

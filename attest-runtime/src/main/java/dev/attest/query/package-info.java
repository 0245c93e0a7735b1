/** Queries of committed state, which any worker routes to the owners and each owner checks against the changelog. */
@NullMarked
package dev.attest.query;

import org.jspecify.annotations.NullMarked;

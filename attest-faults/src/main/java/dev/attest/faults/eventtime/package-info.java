/** Random event-time jobs, and the sequential specification that gives their expected results. */
@NullMarked
package dev.attest.faults.eventtime;

import org.jspecify.annotations.NullMarked;

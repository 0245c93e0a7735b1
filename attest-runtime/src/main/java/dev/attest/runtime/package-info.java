/** Time, scheduling and settings, which the runtime's state machines receive from outside. */
@NullMarked
package dev.attest.runtime;

import org.jspecify.annotations.NullMarked;

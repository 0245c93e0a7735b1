/** Claims and fencing: at most one session can commit for a task. */
@NullMarked
package dev.attest.protocol;

import org.jspecify.annotations.NullMarked;

/** An operator's actions on halted tasks. They block, over an injected log, file system and clock. */
@NullMarked
package dev.attest.recovery;

import org.jspecify.annotations.NullMarked;

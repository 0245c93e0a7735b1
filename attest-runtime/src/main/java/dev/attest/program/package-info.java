/** The user's program as the runtime sees it. */
@NullMarked
package dev.attest.program;

import org.jspecify.annotations.NullMarked;

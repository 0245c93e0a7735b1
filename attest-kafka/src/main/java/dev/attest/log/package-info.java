/** The replicated log as the runtime sees it. */
@NullMarked
package dev.attest.log;

import org.jspecify.annotations.NullMarked;

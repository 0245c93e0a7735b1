/** The public API. Start at {@link dev.attest.api.Application}. */
@NullMarked
package dev.attest.api;

import org.jspecify.annotations.NullMarked;

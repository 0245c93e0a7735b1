/** Payment deduplication and per-merchant totals. */
@NullMarked
package dev.attest.payments;

import org.jspecify.annotations.NullMarked;

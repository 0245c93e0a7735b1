/** Sessions, and the transaction that commits their tasks together. */
@NullMarked
package dev.attest.commit;

import org.jspecify.annotations.NullMarked;

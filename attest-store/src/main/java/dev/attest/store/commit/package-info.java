/** The byte format of commit records. */
@NullMarked
package dev.attest.store.commit;

import org.jspecify.annotations.NullMarked;

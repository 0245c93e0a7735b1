/** The exceptions of the store. Every other package of the store can depend on them. */
@NullMarked
package dev.attest.store.error;

import org.jspecify.annotations.NullMarked;

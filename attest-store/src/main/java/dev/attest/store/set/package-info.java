/** The windowed set: (key, member) pairs with a timestamp, in hash-ordered runs that expire as a whole. */
@NullMarked
package dev.attest.store.set;

import org.jspecify.annotations.NullMarked;

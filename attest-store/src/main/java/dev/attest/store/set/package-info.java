/** The windowed set: (key, member) pairs with a stamp, in hash-ordered runs that expire as a whole. */
@NullMarked
package dev.attest.store.set;

import org.jspecify.annotations.NullMarked;

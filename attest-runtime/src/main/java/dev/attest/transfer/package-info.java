/** New copies from another worker's immutable files, proved against the changelog before use. */
@NullMarked
package dev.attest.transfer;

import org.jspecify.annotations.NullMarked;

/** New copies from the immutable files of a task's owner, proved against the changelog before use. */
@NullMarked
package dev.attest.transfer;

import org.jspecify.annotations.NullMarked;

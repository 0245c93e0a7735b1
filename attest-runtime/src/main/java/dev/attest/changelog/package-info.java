/** Reading a task's changelog: barriers, the hash chain, rebuilds and truncation. */
@NullMarked
package dev.attest.changelog;

import org.jspecify.annotations.NullMarked;

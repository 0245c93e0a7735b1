/** One copy of one task: its phases, its changelog and the verification of its state. */
@NullMarked
package dev.attest.task;

import org.jspecify.annotations.NullMarked;

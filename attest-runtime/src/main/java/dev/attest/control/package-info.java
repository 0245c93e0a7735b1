/** The control topic: its records and the state that they add up to. */
@NullMarked
package dev.attest.control;

import org.jspecify.annotations.NullMarked;

/** Random jobs of the DSL, and a sequential model of them that shares no code with it. */
@NullMarked
package dev.attest.faults.dsl;

import org.jspecify.annotations.NullMarked;

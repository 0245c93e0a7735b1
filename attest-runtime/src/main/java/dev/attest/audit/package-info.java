/** Decides from a task's recorded history whether Kafka has lost or torn any of its transactions. */
@NullMarked
package dev.attest.audit;

import org.jspecify.annotations.NullMarked;

/** One worker process: its threads and the wiring of the other packages. */
@NullMarked
package dev.attest.worker;

import org.jspecify.annotations.NullMarked;

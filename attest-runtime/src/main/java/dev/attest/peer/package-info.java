/** Direct connections between workers. They only save time: everything also works through the log alone. */
@NullMarked
package dev.attest.peer;

import org.jspecify.annotations.NullMarked;

/** Plans with typed losses, their acceptance and their execution, for every command that changes committed state. */
@NullMarked
package dev.attest.plan;

import org.jspecify.annotations.NullMarked;

/** Shows an application's workers and tasks as a table, as JSON and as a page. */
@NullMarked
package dev.attest.cli.status;

import org.jspecify.annotations.NullMarked;

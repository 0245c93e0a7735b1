/** The {@code attest import} command: loads existing payment IDs and totals through the normal commit path. */
@NullMarked
package dev.attest.cli.importer;

import org.jspecify.annotations.NullMarked;

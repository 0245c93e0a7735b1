/** The commands that run brokers and workers on this machine. */
@NullMarked
package dev.attest.cli.cluster;

import org.jspecify.annotations.NullMarked;

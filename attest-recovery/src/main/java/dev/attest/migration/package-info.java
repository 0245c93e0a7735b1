/** Import, export, cut-over and reset of a payments application. They reach Kafka only through a {@link dev.attest.migration.Cluster}. */
@NullMarked
package dev.attest.migration;

import org.jspecify.annotations.NullMarked;

/** The commands {@code import}, {@code export} and {@code cutover}, and their Kafka clients. */
@NullMarked
package dev.attest.cli.importer;

import org.jspecify.annotations.NullMarked;

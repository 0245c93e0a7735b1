/** Short example applications. Each main method takes the path of a properties file. */
@NullMarked
package dev.attest.examples;

import org.jspecify.annotations.NullMarked;

/** Tests an application without brokers. Start at {@link dev.attest.testkit.TestDriver}. */
@NullMarked
package dev.attest.testkit;

import org.jspecify.annotations.NullMarked;

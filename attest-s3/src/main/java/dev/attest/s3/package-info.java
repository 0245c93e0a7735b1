/** The object store for {@code s3://} URIs, and the only code that uses the AWS SDK. */
@NullMarked
package dev.attest.s3;

import org.jspecify.annotations.NullMarked;

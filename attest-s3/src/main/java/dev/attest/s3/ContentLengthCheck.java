package dev.attest.s3;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.Optional;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;

/** Fails the read of a response body that ends before its {@code Content-Length}. JDK 17's HTTP client reports a normal end. */
final class ContentLengthCheck implements ExecutionInterceptor {
    @Override
    public Optional<InputStream> modifyHttpResponseContent(
            Context.ModifyHttpResponse context, ExecutionAttributes attributes) {
        long length = context.httpResponse()
                .firstMatchingHeader("Content-Length")
                .map(Long::parseLong)
                .orElse(0L);
        return context.responseBody().map(body -> new CheckedBody(body, length));
    }

    private static final class CheckedBody extends InputStream {
        private final InputStream body;
        private final long length;
        private long position;

        CheckedBody(InputStream body, long length) {
            this.body = body;
            this.length = length;
        }

        @Override
        public int read() throws IOException {
            byte[] next = new byte[1];
            return read(next, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(next[0]);
        }

        @Override
        public int read(byte[] buffer, int offset, int maxCount) throws IOException {
            int count = body.read(buffer, offset, maxCount);
            if (count < 0 && position < length) {
                throw new EOFException(
                        "the connection to S3 has closed after " + position + " of " + length + " bytes of a response");
            }
            position += Math.max(0, count);
            return count;
        }

        @Override
        public void close() throws IOException {
            body.close();
        }
    }
}

package dev.attest.task;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Tells failures of the environment from those that can be a record's fault. */
final class FailureClassifier {
    /** By name, because a runtime image can lack the module of a class. */
    private static final Set<String> RETRIABLE_TYPES = Set.of(
            "org.apache.kafka.common.errors.RetriableException",
            "java.io.InterruptedIOException",
            "java.lang.InterruptedException",
            "java.lang.LinkageError",
            "java.lang.OutOfMemoryError",
            "java.net.SocketException",
            "java.net.UnknownHostException",
            "java.net.http.HttpTimeoutException",
            "java.sql.SQLRecoverableException",
            "java.sql.SQLTransientException",
            "java.util.concurrent.TimeoutException");

    /** A chain of causes can be circular. */
    private static final int MAX_CAUSE_COUNT = 32;

    /** The caller of all user code whose failure can be dead-lettered. */
    private static final String CALLER_CLASS_NAME = "dev.attest.execution.InputRunner";

    private static final int MIN_RECURSION_COUNT = 4;

    private FailureClassifier() {}

    static boolean isRetriable(Throwable failure) {
        return streamCauses(failure)
                .flatMap(cause -> Stream.<Class<?>>iterate(cause.getClass(), Objects::nonNull, Class::getSuperclass))
                .anyMatch(type -> RETRIABLE_TYPES.contains(type.getName()));
    }

    /**
     * Returns a hash that is equal for failures of one type from one call stack, whatever their processes. A cause without a
     * stack trace counts with its message. Returns null if a cause has neither.
     */
    static @Nullable String computeSignature(Throwable failure) {
        HashStream64 hash = Hashing.xxh3_64().hashStream();
        for (Throwable cause : streamCauses(failure).toList()) {
            hash.putString(cause.getClass().getName());
            if (cause.getStackTrace().length > 0) {
                streamFrames(cause)
                        .forEach(frame -> hash.putString(frame.getClassName())
                                .putString(frame.getMethodName())
                                .putInt(frame.getLineNumber()));
            } else if (cause.getMessage() != null) {
                hash.putString(cause.getMessage());
            } else {
                return null;
            }
        }
        return Long.toHexString(hash.getAsLong());
    }

    /** A stack overflow can occur in any call of its recursion, so only the recurring frames count, in a fixed order. */
    private static Stream<StackTraceElement> streamFrames(Throwable cause) {
        List<StackTraceElement> frames = Arrays.stream(cause.getStackTrace())
                .takeWhile(frame -> !frame.getClassName().equals(CALLER_CLASS_NAME))
                .toList();
        Stream<StackTraceElement> distinct = frames.stream().distinct();
        return cause instanceof StackOverflowError
                ? distinct.filter(frame -> Collections.frequency(frames, frame) >= MIN_RECURSION_COUNT)
                        .sorted(Comparator.comparing(StackTraceElement::toString))
                : distinct;
    }

    private static Stream<Throwable> streamCauses(Throwable failure) {
        return Stream.iterate(failure, Objects::nonNull, Throwable::getCause).limit(MAX_CAUSE_COUNT);
    }
}

package dev.attest.task;

import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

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

    private FailureClassifier() {}

    static boolean isRetriable(Throwable failure) {
        return streamCauses(failure)
                .flatMap(cause -> Stream.<Class<?>>iterate(cause.getClass(), Objects::nonNull, Class::getSuperclass))
                .anyMatch(type -> RETRIABLE_TYPES.contains(type.getName()));
    }

    private static Stream<Throwable> streamCauses(Throwable failure) {
        return Stream.iterate(failure, Objects::nonNull, Throwable::getCause).limit(MAX_CAUSE_COUNT);
    }
}

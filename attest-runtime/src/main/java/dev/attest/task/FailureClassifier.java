package dev.attest.task;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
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

    private static final int SIGNATURE_FRAME_COUNT = 3;

    private FailureClassifier() {}

    static boolean isRetriable(Throwable failure) {
        return streamCauses(failure)
                .flatMap(cause -> Stream.<Class<?>>iterate(cause.getClass(), Objects::nonNull, Class::getSuperclass))
                .anyMatch(type -> RETRIABLE_TYPES.contains(type.getName()));
    }

    /** Returns a value that is equal for failures of one type from one statement, whatever their messages. */
    static List<Object> computeSignature(Throwable failure) {
        Throwable root = streamCauses(failure).reduce(failure, (outer, inner) -> inner);
        List<Object> signature = new ArrayList<>(List.of(root.getClass()));
        if (!(root instanceof StackOverflowError)) {
            Arrays.stream(root.getStackTrace()).limit(SIGNATURE_FRAME_COUNT).forEach(signature::add);
        }
        return signature;
    }

    private static Stream<Throwable> streamCauses(Throwable failure) {
        return Stream.iterate(failure, Objects::nonNull, Throwable::getCause).limit(MAX_CAUSE_COUNT);
    }
}

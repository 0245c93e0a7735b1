package dev.attest.log.kafka.protocol;

import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;

/** Turns the calls that wait for one broker into one request. A {@link RequestLoop} calls it on its thread. */
public interface RequestType<I, O> {
    /** Returns a filter that sees the waiting inputs once, from {@code oldest} on, and accepts those of its request. */
    default Predicate<I> createFilter(I oldest) {
        return input -> true;
    }

    AbstractRequest.Builder<?> createRequest(List<I> inputs, BrokerConnections connections);

    /** Returns a function that gives the result of each of {@code inputs}, or throws its error. */
    Function<I, O> readResponse(List<I> inputs, AbstractResponse response);

    /** Returns whether the call may use the connection with the next index while its own has a request in flight. */
    default boolean mayUseNextConnection(I input) {
        return false;
    }

    /** Returns the earliest time for the request of a new call. Thread-safe. */
    default long selectSendTimeMs(I input, long nowMs) {
        return 0;
    }
}

package dev.attest.log.kafka.protocol;

import java.util.List;
import java.util.function.Function;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;

/** A request that ignores its inputs. The calls that wait with the same instance share one. {@code reader} throws the response's error. */
public final class FixedRequest<O> implements RequestType<Object, O> {
    private final AbstractRequest.Builder<?> request;
    private final Function<AbstractResponse, O> reader;

    public FixedRequest(AbstractRequest.Builder<?> request, Function<AbstractResponse, O> reader) {
        this.request = request;
        this.reader = reader;
    }

    @Override
    public AbstractRequest.Builder<?> createRequest(List<Object> inputs, BrokerConnections connections) {
        return request;
    }

    @Override
    public Function<Object, O> readResponse(List<Object> inputs, AbstractResponse response) {
        return unused -> reader.apply(response);
    }
}

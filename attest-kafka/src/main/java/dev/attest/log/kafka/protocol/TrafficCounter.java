package dev.attest.log.kafka.protocol;

import dev.attest.log.Traffic;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.common.config.AbstractConfig;

/** Counts the {@link Traffic} of the clients whose settings hold it under {@link #SETTING}. Thread-safe. */
public final class TrafficCounter {
    public static final String SETTING = "attest.traffic.counter";

    private final AtomicLong requestCount = new AtomicLong();
    private final AtomicLong sentBytes = new AtomicLong();
    private final AtomicLong receivedBytes = new AtomicLong();

    static TrafficCounter fromConfig(AbstractConfig config) {
        return config.originals().get(SETTING) instanceof TrafficCounter counter ? counter : new TrafficCounter();
    }

    void addRequest(long byteCount) {
        requestCount.incrementAndGet();
        sentBytes.addAndGet(byteCount);
    }

    void addResponse(long byteCount) {
        receivedBytes.addAndGet(byteCount);
    }

    public Traffic getTraffic() {
        return new Traffic(requestCount.get(), sentBytes.get(), receivedBytes.get());
    }
}

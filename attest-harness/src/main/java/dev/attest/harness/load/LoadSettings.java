package dev.attest.harness.load;

import java.util.HashMap;
import java.util.Map;

/** Where and how fast a {@link LoadGenerator} sends. By default: without end, as fast as possible, on one thread. */
public final class LoadSettings {
    final Map<String, Object> clientProperties = new HashMap<>();
    final String topic;
    final Workload workload;
    long firstIndex;
    long eventCount = Long.MAX_VALUE;
    double eventsPerSecond = Double.POSITIVE_INFINITY;
    int threadCount = 1;
    int transactionSize;
    double abortShare;
    java.util.function.LongUnaryOperator eventTime = index -> System.currentTimeMillis();

    public LoadSettings(String bootstrapServers, String topic, Workload workload) {
        clientProperties.put("bootstrap.servers", bootstrapServers);
        this.topic = topic;
        this.workload = workload;
    }

    /** Sends the workload's events from {@code firstIndex}; {@code Long.MAX_VALUE} events means without end. */
    public LoadSettings setRange(long firstIndex, long eventCount) {
        if (firstIndex < 0 || eventCount < 0) {
            throw new IllegalArgumentException(
                    "first index (" + firstIndex + ") and count (" + eventCount + ") must not be negative");
        }
        this.firstIndex = firstIndex;
        this.eventCount = eventCount;
        return this;
    }

    public LoadSettings setRate(double eventsPerSecond) {
        if (!(eventsPerSecond > 0)) {
            throw new IllegalArgumentException("rate must be positive, not " + eventsPerSecond);
        }
        this.eventsPerSecond = eventsPerSecond;
        return this;
    }

    /** Each thread has its own producer. With more than one, the order within a partition varies between runs. */
    public LoadSettings setThreadCount(int threadCount) {
        if (threadCount < 1) {
            throw new IllegalArgumentException("threads must be at least 1, not " + threadCount);
        }
        this.threadCount = threadCount;
        return this;
    }

    /** Sends transactions of {@code size} events, and aborts {@code abortShare} of them after flushing their records. */
    public LoadSettings setTransactions(int size, double abortShare) {
        if (size < 0 || !(abortShare >= 0 && abortShare <= 1) || (size == 0 && abortShare > 0)) {
            throw new IllegalArgumentException("abort share (" + abortShare
                    + ") must be between 0 and 1 and needs a positive transaction size (" + size + ")");
        }
        this.transactionSize = size;
        this.abortShare = abortShare;
        return this;
    }

    /** Gives event {@code index} the timestamp {@code startMs + index * stepMs} instead of the time of sending. */
    public LoadSettings setEventTime(long startMs, double stepMs) {
        eventTime = index -> startMs + (long) (index * stepMs);
        return this;
    }

    /** Adds producer properties, which override the generator's own. */
    public LoadSettings addClientProperties(Map<String, ?> properties) {
        clientProperties.putAll(properties);
        return this;
    }
}

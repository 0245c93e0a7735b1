package dev.attest.log.kafka.fetch;

import org.apache.kafka.common.config.AbstractConfig;

/**
 * The consumer settings that the fetcher uses.
 *
 * @param intervalMs the period of the fetches for partitions at their end, while these return less than {@code minBytes}
 */
record FetchSettings(int intervalMs, int minBytes, int maxBytes, int maxPartitionBytes, String rack) {
    static FetchSettings readSettings(AbstractConfig config) {
        return new FetchSettings(
                config.getInt("fetch.max.wait.ms"),
                config.getInt("fetch.min.bytes"),
                config.getInt("fetch.max.bytes"),
                config.getInt("max.partition.fetch.bytes"),
                config.getString("client.rack"));
    }
}

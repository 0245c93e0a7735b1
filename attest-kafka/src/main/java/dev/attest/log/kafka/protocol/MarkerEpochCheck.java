package dev.attest.log.kafka.protocol;

import java.util.Collection;
import org.apache.kafka.common.message.ApiVersionsResponseData.ApiVersion;
import org.jspecify.annotations.Nullable;

/**
 * A marker has the producer epoch of the next transaction. Before Kafka 4.2, a leader therefore lets a delayed marker end
 * that transaction in one partition. Version 2 of {@code WriteTxnMarkers} rejects it (KIP-1228), provided that both the
 * coordinator and the leader have that version.
 */
public final class MarkerEpochCheck {
    private static final short MIN_REQUEST_VERSION = 2;

    private MarkerEpochCheck() {}

    /** {@code markerVersions} is a broker's entry for {@code WriteTxnMarkers}. A proxy can omit it, which proves nothing. */
    public static boolean isMissing(@Nullable ApiVersion markerVersions) {
        return markerVersions != null && markerVersions.maxVersion() < MIN_REQUEST_VERSION;
    }

    public static String describeRefusal(Collection<Integer> brokerIds) {
        return "Every broker must be Kafka 4.2 or later, or a delayed transaction marker can commit half of the next"
                + " transaction; upgrade brokers " + brokerIds;
    }
}

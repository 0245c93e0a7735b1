package dev.attest.payments;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of one task's imports. The task writes it again at each {@link ImportMarker}, so a command finds it in the
 * commit that covers its marker.
 *
 * @param markerOffset the offset of the last marker in the import topic
 * @param refusedOffset the offset of the last batch that was not applied completely, or -1
 * @param refusal the cause for that batch
 * @param properties the entries of {@link ImportBatch#addProperty}
 */
public record ImportLedger(
        long markerOffset, long refusedOffset, String refusal, SortedMap<String, String> properties) {
    /** The store that holds the ledger. */
    public static final String STORE_NAME = "imported-totals";

    /** The value that removes a property. Release 0.3.0 stores it instead. */
    public static final String REMOVED = "/";

    private static final byte FORMAT_VERSION = 1;
    private static final String DEFERRED_TIME_PROPERTY = "deferred-time";
    private static final String LOST_IMPORT_PROPERTY = "lost-import";

    /** Returns the ledger's key, which is shorter than that of any total. */
    public static byte[] getStoreKey() {
        return new byte[] {1};
    }

    /** Returns an empty ledger if {@code value} is null. */
    public static ImportLedger decodeValue(byte @Nullable [] value) {
        if (value == null) {
            return new ImportLedger(-1, -1, "", new TreeMap<>());
        }
        try (var input = new DataInputStream(new ByteArrayInputStream(value))) {
            if (input.readByte() != FORMAT_VERSION) {
                throw new IllegalArgumentException("the import ledger is not of format version " + FORMAT_VERSION);
            }
            ImportLedger ledger =
                    new ImportLedger(input.readLong(), input.readLong(), input.readUTF(), new TreeMap<>());
            while (input.available() > 0) {
                ledger.properties.put(input.readUTF(), input.readUTF());
            }
            return ledger;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns the latest time of the {@linkplain ImportBatch#addDeferredId deferred IDs}, or 0. */
    public long getDeferredTimeMs() {
        return Long.parseLong(properties.getOrDefault(DEFERRED_TIME_PROPERTY, "0"));
    }

    ImportLedger withDeferredTimeMs(long timeMs) {
        return withProperties(Map.of(DEFERRED_TIME_PROPERTY, Long.toString(Math.max(timeMs, getDeferredTimeMs()))));
    }

    /** Returns whether an operator has accepted that the mirrored results of this failover follow a lost import. */
    boolean hasLostImport() {
        return properties.containsKey(LOST_IMPORT_PROPERTY);
    }

    ImportLedger withLostImport() {
        return withProperties(Map.of(LOST_IMPORT_PROPERTY, "true"));
    }

    ImportLedger withoutLostImport() {
        return withProperties(Map.of(LOST_IMPORT_PROPERTY, REMOVED));
    }

    byte[] encodeValue() {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (var output = new DataOutputStream(bytes)) {
            output.writeByte(FORMAT_VERSION);
            output.writeLong(markerOffset);
            output.writeLong(refusedOffset);
            output.writeUTF(refusal);
            for (var property : properties.entrySet()) {
                output.writeUTF(property.getKey());
                output.writeUTF(property.getValue());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteArray();
    }

    /** Offsets that do not ascend show another import topic, as after a failover. The refusal of the former one then ends. */
    ImportLedger withMarkerOffset(long offset) {
        return offset <= Math.max(markerOffset, refusedOffset)
                ? new ImportLedger(offset, -1, "", properties)
                : new ImportLedger(offset, refusedOffset, RefusalText.removeMerchant(refusal), properties);
    }

    ImportLedger withRefusal(long offset, String cause) {
        return new ImportLedger(markerOffset, offset, cause, properties);
    }

    ImportLedger withProperties(Map<String, String> changes) {
        SortedMap<String, String> updated = new TreeMap<>(properties);
        updated.putAll(changes);
        updated.values().removeIf(REMOVED::equals);
        return new ImportLedger(markerOffset, refusedOffset, refusal, updated);
    }
}

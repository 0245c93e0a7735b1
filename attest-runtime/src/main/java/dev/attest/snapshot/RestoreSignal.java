package dev.attest.snapshot;

import dev.attest.objectstore.MissingObjectException;
import dev.attest.objectstore.ObjectContent;
import dev.attest.objectstore.ObjectStore;
import dev.attest.store.io.RecordCodec;
import java.io.IOException;
import java.io.InputStream;
import java.util.UUID;

/**
 * Tells the workers whose checks on Kafka fail to start again. It is an object, because the topics that could carry it are lost.
 *
 * @param id differs from that of every earlier signal
 * @param isHold whether they stay stopped until a signal without it
 */
public record RestoreSignal(UUID id, boolean isHold) {
    static final RestoreSignal NONE = new RestoreSignal(new UUID(0, 0), false);

    private static final RecordCodec<RestoreSignal> CODEC = new RecordCodec<>(RestoreSignal.class);
    private static final int MAX_BYTES = 1024;

    private static String formatKey(String applicationId) {
        return applicationId + "/restore";
    }

    /** Blocks. */
    public void writeTo(ObjectStore store, String applicationId) throws IOException {
        store.putObject(formatKey(applicationId), ObjectContent.fromBytes(CODEC.encode(this)));
    }

    /** Blocks. */
    static RestoreSignal readFrom(ObjectStore store, String applicationId) throws IOException {
        try (InputStream input = store.openObject(formatKey(applicationId), 0, MAX_BYTES)) {
            return CODEC.decode(input.readNBytes(MAX_BYTES));
        } catch (MissingObjectException e) {
            return NONE;
        }
    }
}

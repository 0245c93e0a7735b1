package dev.attest.transfer;

import dev.attest.store.FileChunk;
import dev.attest.store.io.ByteReader;
import dev.attest.store.io.ByteWriter;
import java.util.UUID;

/** An idempotent request of a target: version (1), partition, transfer ID (16), operation code (1), its components. */
record TransferRequest(int partition, UUID transferId, Operation operation) {
    private static final int VERSION = 1;
    private static final int PIN = 0;
    private static final int READ = 1;
    private static final int RENEW = 2;
    private static final int RELEASE = 3;

    sealed interface Operation {}

    /** Returns the {@link Offer} of a checkpoint after {@code lastOffset} with a size in the range, or no bytes. */
    record Pin(long lastOffset, long minBytes, long maxBytes) implements Operation {}

    /** Returns the content of {@code chunk}, and then the milliseconds (4) for which the target should pause. */
    record Read(FileChunk chunk) implements Operation {}

    /** Restarts the timeout of the pin. */
    record Renew() implements Operation {}

    record Release() implements Operation {}

    byte[] encode() {
        ByteWriter output = new ByteWriter(64);
        output.writeByte(VERSION);
        output.writeVarLong(partition);
        output.writeUuid(transferId);
        if (operation instanceof Pin pin) {
            output.writeByte(PIN);
            output.writeLong(pin.lastOffset());
            output.writeLong(pin.minBytes());
            output.writeLong(pin.maxBytes());
        } else if (operation instanceof Read read) {
            output.writeByte(READ);
            output.writeLong(read.chunk().fileId());
            output.writeVarLong(read.chunk().position());
            output.writeVarLong(read.chunk().length());
        } else {
            output.writeByte(operation instanceof Renew ? RENEW : RELEASE);
        }
        return output.toByteArray();
    }

    static TransferRequest decode(byte[] bytes) {
        ByteReader input = new ByteReader(bytes);
        int version = input.readByte();
        if (version != VERSION) {
            throw new IllegalArgumentException("the transfer request has version " + version + ", expected " + VERSION);
        }
        TransferRequest request = new TransferRequest(input.readVarInt(), input.readUuid(), readOperation(input));
        input.requireEnd();
        return request;
    }

    private static Operation readOperation(ByteReader input) {
        return switch (input.readVarIntAtMost(RELEASE)) {
            case PIN -> new Pin(input.readLong(), input.readLong(), input.readLong());
            case READ ->
                new Read(new FileChunk(
                        input.readLong(), input.readVarLong(), input.readVarIntAtMost(FileChunk.MAX_BYTES)));
            case RENEW -> new Renew();
            default -> new Release();
        };
    }
}

package dev.attest.transfer;

import dev.attest.peer.PeerService;
import dev.attest.store.io.ByteReader;
import dev.attest.store.io.ByteWriter;
import java.util.List;
import java.util.UUID;

/** An idempotent request of a target: version (1), operation (1), partition, transfer ID (16), argument (8). */
record TransferRequest(Operation operation, int partition, UUID transferId, long argument) {
    private static final int VERSION = 1;
    private static final List<Operation> OPERATIONS = List.of(Operation.values());

    /** The order is part of the format. */
    enum Operation {
        /** Takes the target's changelog offset. Returns a manifest, or no bytes if the changelog is the faster source. */
        PIN,
        /** Takes a chunk index, and returns the chunk. */
        READ,
        /** Returns the offset (8) of a commit with the checkpoint's anchor. */
        ANCHOR,
        /** Restarts the timeout of the pin, as every other request does. */
        RENEW,
        RELEASE
    }

    PeerService getService() {
        return operation == Operation.READ ? PeerService.FILE : PeerService.CHECKPOINT;
    }

    byte[] encode() {
        ByteWriter output = new ByteWriter(48);
        output.writeByte(VERSION);
        output.writeByte(OPERATIONS.indexOf(operation));
        output.writeVarLong(partition);
        output.writeUuid(transferId);
        output.writeLong(argument);
        return output.toByteArray();
    }

    static TransferRequest decode(byte[] bytes) {
        ByteReader input = new ByteReader(bytes);
        int version = input.readByte();
        if (version != VERSION) {
            throw new IllegalArgumentException("the transfer request has version " + version + ", expected " + VERSION);
        }
        TransferRequest request = new TransferRequest(
                OPERATIONS.get(input.readVarIntAtMost(OPERATIONS.size() - 1)),
                input.readVarInt(),
                input.readUuid(),
                input.readLong());
        input.requireEnd();
        return request;
    }
}

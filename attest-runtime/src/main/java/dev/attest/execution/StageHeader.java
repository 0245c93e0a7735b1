package dev.attest.execution;

import dev.attest.log.FetchedRecords;
import dev.attest.log.HeaderKeys;
import dev.attest.program.LogicalTime;
import dev.attest.program.StageKey;
import dev.attest.store.error.CorruptionException;
import dev.attest.store.io.ByteReader;
import dev.attest.store.io.ByteWriter;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.jspecify.annotations.Nullable;

/** The header that gives a record of an ordered stage its {@link StageKey}. User code never sees it. */
final class StageHeader {
    static final String KEY = "attest.source";

    private static final byte[] KEY_BYTES = KEY.getBytes(StandardCharsets.UTF_8);
    private static final byte VERSION = 2;

    private StageHeader() {}

    static Header encodeHeader(LogicalTime time, int task, int callerIndex) {
        ByteWriter value = new ByteWriter(32);
        value.writeByte(VERSION);
        time.writeTo(value);
        value.writeVarLong(task);
        value.writeVarLong(callerIndex);
        return HeaderKeys.createEncodedHeader(KEY, KEY_BYTES, value.toByteArray());
    }

    /** Returns a new copy of the headers of the record at {@code index}, without this one. */
    static Headers readUserHeaders(FetchedRecords records, int index) {
        return records.hasOnlyHeader(index, KEY_BYTES)
                ? new RecordHeaders()
                : records.readHeaders(index).remove(KEY);
    }

    static @Nullable ByteBuffer findValue(FetchedRecords records, int index) {
        return records.findLastHeader(index, KEY_BYTES);
    }

    /** Returns null unless the record at {@code index} has a well-formed header of this version. */
    static @Nullable StageKey findKey(FetchedRecords records, int index) {
        ByteBuffer value = findValue(records, index);
        if (value == null || !value.hasRemaining() || value.get() != VERSION) {
            return null;
        }
        try {
            ByteReader input = new ByteReader(records.getArray(), value.position(), value.limit());
            return new StageKey(
                    LogicalTime.readFrom(input), input.readVarInt(), input.readVarInt(), records.getOffset(index));
        } catch (CorruptionException e) {
            return null;
        }
    }
}

package dev.attest.changelog;

import dev.attest.control.OutputOffsets;
import dev.attest.control.WireReader;
import dev.attest.control.WireWriter;
import dev.attest.store.error.StoreException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.header.internals.RecordHeader;

/** The Kafka record header of a commit's last part. The results of all earlier commits are below its {@link OutputOffsets}. */
public final class OutputHeader {
    private static final String KEY = "o";
    private static final int FORMAT_VERSION = 1;

    private OutputHeader() {}

    public static Header encodeHeader(OutputOffsets offsets) {
        return new RecordHeader(
                KEY, offsets.writeTo(new WireWriter(FORMAT_VERSION)).toByteArray());
    }

    /** Returns no offsets if {@code headers} lack the header, or have it in a later format version. */
    public static OutputOffsets decodeHeader(Headers headers) {
        Header header = headers.lastHeader(KEY);
        try {
            return header == null || header.value() == null
                    ? OutputOffsets.EMPTY
                    : OutputOffsets.readFrom(new WireReader("output header", header.value(), FORMAT_VERSION));
        } catch (StoreException e) {
            return OutputOffsets.EMPTY;
        }
    }
}

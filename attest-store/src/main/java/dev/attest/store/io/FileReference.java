package dev.attest.store.io;

import java.util.HexFormat;

/**
 * Identifies the content of one block file.
 *
 * @param length the number of payload bytes
 * @param checksum the CRC32C of all block checksums
 */
public record FileReference(long id, long length, int checksum) {
    public static final String SUFFIX = ".run";

    public static String formatFileName(long id) {
        return HexFormat.of().toHexDigits(id) + SUFFIX;
    }

    public static FileReference readFrom(ByteReader input) {
        return new FileReference(input.readLong(), input.readVarLong(), input.readInt());
    }

    public void writeTo(ByteWriter output) {
        output.writeLong(id);
        output.writeVarLong(length);
        output.writeInt(checksum);
    }

    public String getFileName() {
        return formatFileName(id);
    }

    public long getBlockCount() {
        return (length + BlockFile.PAYLOAD_BYTES - 1) / BlockFile.PAYLOAD_BYTES;
    }

    /** Returns the file length, with checksums and footer. */
    public long getDiskBytes() {
        return length + 4 * getBlockCount() + BlockFile.FOOTER_BYTES;
    }
}

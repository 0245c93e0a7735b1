package dev.attest.store.kv;

import dev.attest.store.FormatVersion;
import dev.attest.store.io.BlockFile;
import dev.attest.store.io.ByteReader;
import dev.attest.store.io.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * An immutable file of entries in key order. A chunk is the entries of about one block. A page, written after every 32
 * chunks, holds their filter and index. The top index of all pages ends the file. Indexes load on first use.
 */
final class Run {
    /** The filter and the index of consecutive chunks. */
    interface Page {
        boolean mayContain(long keyHash);

        RangeIndex chunks();
    }

    /** A page on the heap, as the file has it. */
    record ParsedPage(WordFilter filter, RangeIndex chunks) implements Page {
        @Override
        public boolean mayContain(long keyHash) {
            return filter.mayContain(keyHash);
        }
    }

    private final BlockFile file;
    private final int topIndexBytes;
    private final long pageBytes;
    private final StateTransition transition;

    private volatile @Nullable RangeIndex topIndex;

    /** {@code pageBytes} is the size of all pages. */
    Run(BlockFile file, int topIndexBytes, long pageBytes, StateTransition transition) {
        this.transition = transition;

        this.file = file;
        this.topIndexBytes = topIndexBytes;
        this.pageBytes = pageBytes;
    }

    /** {@code assumed} is null unless the manifest has format version 1, which stores no transition. */
    static Run readFrom(ByteReader section, BlockFile file, @Nullable StateTransition assumed) {
        Run run = new Run(
                file,
                section.readVarInt(),
                Math.min(file.getLength(), Math.max(0, section.readVarLong())),
                assumed != null ? assumed : StateTransition.readFrom(section));
        file.verifyLabel(run.transition::writeTo);
        return run;
    }

    void writeTo(ByteWriter section, FormatVersion version) {
        section.writeVarLong(topIndexBytes);
        section.writeVarLong(pageBytes);
        if (version != FormatVersion.V1) {
            transition.writeTo(section);
        }
    }

    StateTransition getTransition() {
        return transition;
    }

    BlockFile getFile() {
        return file;
    }

    long getPageBytes() {
        return pageBytes;
    }

    RangeIndex getTopIndex() {
        RangeIndex index = topIndex;
        if (index == null) {

            index = new RangeIndex(file.read(file.getLength() - topIndexBytes, topIndexBytes));
            topIndex = index;
        }
        return index;
    }

    /** Overwrites {@code buffer} if that is large enough. */
    ParsedPage readPage(int pageIndex, byte[] buffer) {
        ByteReader input = getTopIndex().readPart(file, pageIndex, buffer);
        return new ParsedPage(new WordFilter(input), new RangeIndex(input));
    }
}

package dev.attest.store.set;

import dev.attest.store.io.BlockFile;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/**
 * Selects the blocks to read when one hash prefix fills many blocks of a run, as it does for crafted pairs. The format does
 * not require {@link PackedPair} order, so the first lookup of a prefix checks it. Thread-safe.
 */
final class CollisionSearch {
    /** With fewer blocks, reading all of them is as fast. */
    static final int MIN_BLOCK_COUNT = 8;

    private final Run run;
    private final Map<Integer, Boolean> isSortedByPrefix = new ConcurrentHashMap<>();

    CollisionSearch(Run run) {
        this.run = run;
    }

    /** Returns every data block that can hold {@code pair}. */
    IntStream selectBlocks(int prefix, PackedPair pair) {
        // The blocks between these two hold no other prefix.
        int firstBlock = prefix == 0 ? 0 : Math.max(0, run.loadIndex().findLastBlock(prefix - 1));
        int lastBlock = run.loadIndex().findLastBlock(prefix);
        if (!isSortedByPrefix.computeIfAbsent(prefix, unused -> isSorted(firstBlock + 1, lastBlock))) {
            return IntStream.rangeClosed(firstBlock, lastBlock);
        }
        int start = firstBlock + 1;
        for (int high = lastBlock - 1; start < high; ) {
            int middle = (start + high + 1) >>> 1;
            if (readFirstPair(middle).compareTo(pair) < 0) {
                start = middle;
            } else {
                high = middle - 1;
            }
        }
        int end = start + 1;
        while (end < lastBlock && readFirstPair(end).compareTo(pair) == 0) {
            end++;
        }
        return IntStream.concat(IntStream.of(firstBlock, lastBlock), IntStream.range(start, end));
    }

    private boolean isSorted(int startBlock, int endBlock) {
        PackedPair previous = readFirstPair(startBlock);
        for (int blockIndex = startBlock; blockIndex < endBlock; blockIndex++) {
            for (PackedPair pair : readPairs(blockIndex, Integer.MAX_VALUE)) {
                if (previous.compareTo(pair) > 0) {
                    return false;
                }
                previous = pair;
            }
        }
        return true;
    }

    private PackedPair readFirstPair(int blockIndex) {
        return readPairs(blockIndex, 1).get(0);
    }

    private List<PackedPair> readPairs(int blockIndex, int maxPairCount) {
        byte[] block = new byte[BlockFile.PAYLOAD_BYTES + EntryFormat.PADDING_BYTES];
        run.getFile().readBlock(blockIndex, block);
        EntryFormat format = run.getLayout().getEntryFormat();
        List<PackedPair> pairs = new ArrayList<>();
        int end = EntryFormat.readBlockEnd(block, 0);
        for (int offset = EntryFormat.BLOCK_HEADER_BYTES; offset < end && pairs.size() < maxPairCount; ) {
            long header = format.readHeader(block, offset);
            int shape = EntryFormat.readShape(header, block, offset + format.headerBytes());
            int memberOffset = offset + format.headerBytes() + EntryFormat.getShapeBytes(shape);
            int keyCode = format.getKeyCode(header);
            offset = memberOffset + Members.getLength(shape);
            if (offset > end || keyCode >= run.getLayout().keyCount()) {
                throw run.describeMalformedEntry();
            }
            if (keyCode == RunCursor.INLINE_KEY) {
                int keyLength = EntryFormat.readLength(block, offset);
                offset += EntryFormat.getLengthBytes(keyLength) + keyLength;
                if (offset > end) {
                    throw run.describeMalformedEntry();
                }
                byte[] key = Arrays.copyOfRange(block, offset - keyLength, offset);
                pairs.add(new PackedPair(shape, block, memberOffset, () -> key));
            } else {
                pairs.add(new PackedPair(
                        shape, block, memberOffset, () -> run.loadIndex().readKey(keyCode)));
            }
        }
        return pairs;
    }
}

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * A task's commit record.
 *
 * @param claimOffset the offset of its writer's claim in the same partition
 * @param producerId the ID under which every owner of the task publishes
 * @param outputOffset the end offset of the output partition before these outputs
 * @param nextEventIndex the input position
 * @param total the state
 */
record Commit(long claimOffset, long producerId, long outputOffset, int nextEventIndex, long total, List<byte[]> outputs) {
    static final Commit INITIAL = new Commit(-1, -1, -1, 0, 0, List.of());

    // Padding gives the records about the sizes of the payments job's.
    private static final int HEADER_BYTES = 150;
    private static final int STATE_BYTES_PER_EVENT = 35;
    private static final int OUTPUT_BYTES = 80;

    /** Processes the events before endIndex, and returns the next commit. */
    Commit processEvents(int task, int endIndex, long ownClaimOffset) {
        List<byte[]> results = new ArrayList<>();
        long newTotal = total;
        for (int index = nextEventIndex; index < endIndex; index++) {
            newTotal += Run.getAmount(task, index);
            results.add(ByteBuffer.allocate(OUTPUT_BYTES).putInt(index).putLong(newTotal).array());
        }
        return new Commit(ownClaimOffset, producerId, outputOffset + outputs.size(), nextEventIndex + results.size(), newTotal, results);
    }

    byte[] encodeRecord(boolean includesOutputs) {
        List<byte[]> included = includesOutputs ? outputs : List.of();
        ByteBuffer buffer = ByteBuffer.allocate(HEADER_BYTES + STATE_BYTES_PER_EVENT * outputs.size() + OUTPUT_BYTES * included.size());
        buffer.putLong(claimOffset).putLong(producerId).putLong(outputOffset).putInt(nextEventIndex).putLong(total).putInt(included.size());
        included.forEach(buffer::put);
        return buffer.array();
    }

    static Commit decodeRecord(byte[] value) {
        ByteBuffer buffer = ByteBuffer.wrap(value);
        var commit = new Commit(buffer.getLong(), buffer.getLong(), buffer.getLong(), buffer.getInt(), buffer.getLong(), new ArrayList<>());
        for (int remainingCount = buffer.getInt(); remainingCount > 0; remainingCount--) {
            byte[] output = new byte[OUTPUT_BYTES];
            buffer.get(output);
            commit.outputs.add(output);
        }
        return commit;
    }
}

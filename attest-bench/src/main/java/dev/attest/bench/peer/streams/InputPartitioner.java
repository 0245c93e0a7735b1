package dev.attest.bench.peer.streams;

import dev.attest.bench.peer.ResultWriter;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.streams.processor.StreamPartitioner;

/** Sends a result to the input's partition number, modulo the output partition count. */
final class InputPartitioner implements StreamPartitioner<byte[], byte[]> {
    @Override
    @SuppressWarnings("removal") // The deprecated overload is the abstract method in 4.4.
    public Optional<Set<Integer>> partitions(String topic, byte[] key, byte[] value, int partitionCount) {
        return Optional.of(Set.of(ResultWriter.readPartition(value) % partitionCount));
    }
}

package dev.attest.query;

import dev.attest.api.Partitioner;
import dev.attest.control.WireReader;
import dev.attest.control.WireWriter;
import dev.attest.peer.PeerNetwork;
import dev.attest.program.TaskAnswer;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** A query for some tasks of one worker. It and its answers have their components in order, as {@link WireWriter} writes them. */
@SuppressWarnings("ArrayRecordComponent") // Requests are never compared.
record QueryRequest(String name, byte[] key, List<Integer> partitions) {
    private static final int FORMAT_VERSION = 2;

    byte[] encode() {
        WireWriter writer = new WireWriter(FORMAT_VERSION);
        return writer.writeString(name)
                .writeBytes(key)
                .writeList(partitions, partition -> writer.writeLong(partition))
                .toByteArray();
    }

    static QueryRequest decode(byte[] bytes) {
        WireReader reader = new WireReader("query", bytes, FORMAT_VERSION);
        var request = new QueryRequest(reader.readString(), reader.readBytes(), reader.readList(reader::readCount));
        reader.checkEnd();
        return request;
    }

    /** Encodes a prefix of {@code answers} that fits one peer message, or else the first. The router requests the rest again. */
    static byte[] encodeAnswers(List<TaskAnswer> answers) {
        WireWriter writer = new WireWriter(FORMAT_VERSION);
        byte[] bytes =
                writer.writeList(answers, answer -> writeAnswer(writer, answer)).toByteArray();
        return bytes.length <= PeerNetwork.MAX_RESPONSE_BYTES || answers.size() == 1
                ? bytes
                : encodeAnswers(answers.subList(0, answers.size() / 2));
    }

    private static void writeAnswer(WireWriter writer, TaskAnswer answer) {
        writer.writeLong(answer.partition())
                .writeLong(answer.commitSequence())
                .writeList(
                        answer.inputOffsets().entrySet(),
                        input -> writer.writeString(input.getKey()).writeLong(input.getValue()))
                .writeString(answer.partitioner().name())
                .writeList(Stream.ofNullable(answer.value()).toList(), writer::writeBytes);
    }

    static List<TaskAnswer> decodeAnswers(byte[] bytes) {
        WireReader reader = new WireReader("query response", bytes, FORMAT_VERSION);
        List<TaskAnswer> answers = reader.readList(() -> new TaskAnswer(
                reader.readCount(),
                reader.readLong(),
                readOffsets(reader),
                parsePartitioner(reader.readString()),
                reader.readList(reader::readBytes).stream().findFirst().orElse(null)));
        reader.checkEnd();
        return answers;
    }

    private static SortedMap<String, Long> readOffsets(WireReader reader) {
        SortedMap<String, Long> offsets = new TreeMap<>();
        reader.readList(() -> Map.entry(reader.readString(), reader.readLong()))
                .forEach(input -> offsets.put(input.getKey(), input.getValue()));
        return offsets;
    }

    /** The hash of a later release excludes no key. */
    private static Partitioner parsePartitioner(String name) {
        return Partitioner.HASHES.stream()
                .filter(hash -> hash.name().equals(name))
                .findFirst()
                .orElse(Partitioner.ANY);
    }
}

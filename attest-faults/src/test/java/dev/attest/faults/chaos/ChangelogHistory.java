package dev.attest.faults.chaos;

import dev.attest.control.WireReader;
import dev.attest.log.OutputIndex;
import dev.attest.store.CommitHeader;
import dev.attest.store.commit.CommitRecordDecoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;

/** The barriers and the committed commit records of one task's changelog, from its start. */
record ChangelogHistory(int partition, List<Entry> entries) {
    /** Transfer anchors and audit checkpoints. */
    private static final Set<String> IGNORED_KEYS = Set.of("anchor", "audit");

    /** A commit record, or a barrier if {@code commit} is null. Both name the offset of their claim. */
    record Entry(long offset, long claimOffset, CommitHeader commit) {}

    /** Returns one history for each partition among {@code records}. */
    static List<ChangelogHistory> decodeRecords(List<ConsumerRecord<byte[], byte[]>> records) {
        return decodeRecords(records::forEach);
    }

    /** Returns the histories of the records that {@code forEachRecord} passes to its argument, and retains only headers. */
    static List<ChangelogHistory> decodeRecords(Consumer<Consumer<ConsumerRecord<byte[], byte[]>>> forEachRecord) {
        Map<Integer, ChangelogHistory> histories = new TreeMap<>();
        Map<Integer, CommitRecordDecoder> decoders = new TreeMap<>();
        forEachRecord.accept(record -> {
            List<Entry> entries = histories
                    .computeIfAbsent(record.partition(), number -> new ChangelogHistory(number, new ArrayList<>()))
                    .entries();
            if (record.key() != null && IGNORED_KEYS.contains(new String(record.key(), StandardCharsets.UTF_8))) {
                return;
            }
            OutputIndex index = OutputIndex.decodeRecord(
                    new TopicPartition(record.topic(), record.partition()), record.key(), record.value());
            if (index != null) {
                adoptRepeatedCommit(entries, index);
                return;
            }
            if (record.key() == null && record.value() == null) {
                // It only reads a broker's clock.
                return;
            }
            if (record.key() != null) {
                WireReader barrier = new WireReader("barrier", record.value(), 1);
                barrier.readUuid();
                entries.add(new Entry(record.offset(), barrier.readLong(), null));
                return;
            }
            CommitRecordDecoder.Decoded decoded = decoders.computeIfAbsent(
                            record.partition(), unused -> new CommitRecordDecoder())
                    .addPart(record.offset(), record.value());
            if (decoded != null) {
                CommitHeader commit = decoded.record().getHeader();
                entries.add(new Entry(decoded.offset(), commit.claimOffset(), commit));
            }
        });
        return List.copyOf(histories.values());
    }

    /** A repair repeats a commit record with its former claim, directly after the barrier of its own claim. */
    private static void adoptRepeatedCommit(List<Entry> entries, OutputIndex index) {
        Entry last = entries.get(entries.size() - 1);
        if (!index.repairedTransactions().isEmpty()
                && last.commit() != null
                && entries.get(entries.size() - 2).commit() == null) {
            long claimOffset =
                    entries.stream().mapToLong(Entry::claimOffset).max().orElseThrow();
            entries.set(entries.size() - 1, new Entry(last.offset(), claimOffset, last.commit()));
        }
    }

    /**
     * Returns a message for each breach of promise 3 (a commit after a later claim's barrier) or promise 4 (a commit
     * before its own claim's barrier, or on another state than that of the last commit).
     */
    List<String> findViolations() {
        List<String> violations = new ArrayList<>();
        // A barrier that the network delayed can follow that of a later claim.
        long latestClaimOffset = -1;
        CommitHeader parent = null;
        for (Entry entry : entries) {
            CommitHeader commit = entry.commit();
            if (commit == null) {
                latestClaimOffset = Math.max(latestClaimOffset, entry.claimOffset());
                continue;
            }
            String location = "task " + partition + ", offset " + entry.offset() + ": claim " + entry.claimOffset();
            if (entry.claimOffset() < latestClaimOffset) {
                violations.add(location + " committed after the barrier of claim " + latestClaimOffset);
            } else if (entry.claimOffset() > latestClaimOffset) {
                violations.add(location + " committed before its barrier");
            }
            if (commit.sequence() != (parent == null ? 1 : parent.sequence() + 1)
                    || (parent != null && !commit.parentHash().equals(parent.hash()))) {
                violations.add(location + " did not resume from the last commit");
            }
            parent = commit;
        }
        return violations;
    }

    /** Returns the committed position in {@code inputTopic}. The task has a commit. */
    long findLastInputOffset(String inputTopic) {
        List<Entry> commits =
                entries.stream().filter(entry -> entry.commit() != null).toList();
        return commits.get(commits.size() - 1)
                .commit()
                .progress()
                .positions()
                .get(inputTopic)
                .offset();
    }

    /** Returns how often one claim's commits are followed by another's. */
    long countTakeovers() {
        return entries.stream()
                .filter(entry -> entry.commit() != null)
                .map(Entry::claimOffset)
                .distinct()
                .skip(1)
                .count();
    }
}

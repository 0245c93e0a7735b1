package dev.attest.commit;

import dev.attest.audit.AuditedEpochs;
import dev.attest.log.GapCheck;
import dev.attest.log.PackedRecords;
import dev.attest.log.TaskOutputs;
import dev.attest.log.TransactionWriter;
import dev.attest.runtime.Scheduling;
import dev.attest.store.CommitRecord;
import dev.attest.store.CommittedRecord;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** One transaction in flight. Its records become {@link CommittedRecord}s only after Kafka has confirmed it. */
final class Transaction {
    private record Member(
            @Nullable CommitRecord record,
            int firstPartIndex,
            @Nullable TopicPartition changelog,
            Set<TopicPartition> outputs) {}

    private final Map<Participant, Member> members;
    private final TransactionWriter writer;
    private final CompletableFuture<long[]> result;
    private final PackedRecords outputs;
    private final long startMs;
    private final long throttledMsAtStart;
    private long acknowledgedBatchCount;
    private long lastProgressMs;

    private Transaction(
            Map<Participant, Member> members,
            PackedRecords outputs,
            List<ProducerRecord<byte[], byte[]>> parts,
            List<TaskOutputs> tasks,
            Map<TopicPartition, GapCheck.Start> gapStarts,
            TransactionWriter writer,
            Scheduling scheduling) {
        this.members = members;
        this.writer = writer;
        this.outputs = outputs;
        startMs = scheduling.getNowMs();
        lastProgressMs = startMs;
        throttledMsAtStart = writer.getThrottledMs();
        acknowledgedBatchCount = writer.getAcknowledgedBatchCount();
        result = scheduling.watch(writer.commit(outputs, parts, tasks, gapStarts));
    }

    /** Seals {@code participants} and starts their commit. Returns null if none of them has a share. */
    static @Nullable Transaction start(
            Collection<Participant> participants, TransactionWriter writer, Scheduling scheduling) {
        Map<Participant, Member> members = new LinkedHashMap<>();
        List<Collection<ProducerRecord<byte[], byte[]>>> outputs = new ArrayList<>();
        List<ProducerRecord<byte[], byte[]>> parts = new ArrayList<>();
        List<TaskOutputs> tasks = new ArrayList<>();
        Map<TopicPartition, GapCheck.Start> gapStarts = new LinkedHashMap<>();
        for (Participant participant : participants) {
            Participant.Share share = participant.seal();
            if (share != null) {
                Set<TopicPartition> ownPartitions = Set.of();
                PackedRecords own = PackedRecords.concatenate(List.of(share.outputs()));
                if (share.repair() != null) {
                    tasks.add(share.repair());
                } else if (!own.isEmpty()) {
                    Map<TopicPartition, Integer> recordCounts = own.countByPartition();
                    ownPartitions = recordCounts.keySet();
                    AuditedEpochs.setOutputCount(
                            share.parts().get(share.parts().size() - 1).headers(), recordCounts.size());
                    tasks.add(new TaskOutputs(
                            getChangelog(share),
                            recordCounts,
                            List.of(),
                            participant.findReceiptOrigin(recordCounts.keySet()),
                            participant.beginWrites(recordCounts.keySet())));
                }
                GapCheck.Start gapStart = participant.findGapStart();
                if (gapStart != null) {
                    gapStarts.put(getChangelog(share), gapStart);
                }
                members.put(
                        participant,
                        new Member(
                                share.record(),
                                parts.size(),
                                share.parts().isEmpty() ? null : getChangelog(share),
                                ownPartitions));
                outputs.add(own);
                parts.addAll(share.parts());
            }
        }
        return members.isEmpty()
                ? null
                : new Transaction(
                        members, PackedRecords.concatenate(outputs), parts, tasks, gapStarts, writer, scheduling);
    }

    private static TopicPartition getChangelog(Participant.Share share) {
        ProducerRecord<byte[], byte[]> part = share.parts().get(0);
        return new TopicPartition(part.topic(), part.partition());
    }

    boolean contains(Participant participant) {
        return members.containsKey(participant);
    }

    Set<Participant> getParticipants() {
        return members.keySet();
    }

    /** Returns the participants with a record in a late partition. Requires a successful {@link #finish}. */
    Set<Participant> findLateParticipants() {
        Set<TopicPartition> latePartitions = writer.getLastReplication().latePartitions();
        if (latePartitions.isEmpty()) {
            return Set.of();
        }
        Set<Participant> late = new HashSet<>();
        members.forEach((participant, member) -> {
            if ((member.changelog() != null && latePartitions.contains(member.changelog()))
                    || member.outputs().stream().anyMatch(latePartitions::contains)) {
                late.add(participant);
            }
        });
        return late;
    }

    TransactionWriter getWriter() {
        return writer;
    }

    /** Counts a newly acknowledged batch as progress. */
    void updateProgress(long nowMs) {
        long count = writer.getAcknowledgedBatchCount();
        lastProgressMs = count == acknowledgedBatchCount ? lastProgressMs : nowMs;
        acknowledgedBatchCount = count;
    }

    long getLastProgressMs() {
        return lastProgressMs;
    }

    /** Returns the delay that Kafka's quotas have demanded since the start. */
    long getThrottledMs() {
        return writer.getThrottledMs() - throttledMsAtStart;
    }

    long getElapsedMs(long nowMs) {
        return nowMs - startMs;
    }

    boolean isDone() {
        return result.isDone();
    }

    /** Hands each member its record and returns null, or returns the failure, whose outcome is unknown. */
    @Nullable
    String finish(CommitListener listener, long nowMs) {
        String failure = Scheduling.describeFailure(result);
        if (failure == null) {
            long[] offsets = result.join();
            members.keySet().forEach(participant -> participant.onOutputsCommitted(writer));
            members.forEach((participant, member) -> {
                if (member.record() != null) {
                    participant.onCommitted(new CommittedRecord(member.record(), offsets[member.firstPartIndex()]));
                }
            });
            listener.onCommit(getElapsedMs(nowMs), members.size(), outputs.size());
            outputs.releaseArrays();
        }
        return failure;
    }
}

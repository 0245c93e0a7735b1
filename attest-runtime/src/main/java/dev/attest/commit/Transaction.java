package dev.attest.commit;

import dev.attest.log.PackedRecords;
import dev.attest.runtime.Scheduling;
import dev.attest.store.CommitRecord;
import dev.attest.store.CommittedRecord;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.jspecify.annotations.Nullable;

/** One transaction in flight. Its records become {@link CommittedRecord}s only after Kafka has confirmed it. */
final class Transaction {
    private record Member(Participant participant, CommitRecord record, int firstPartIndex) {}

    private final List<Member> members;
    private final CompletableFuture<long[]> result;
    private final int outputCount;
    private final long startMs;

    private Transaction(List<Member> members, CompletableFuture<long[]> result, int outputCount, long startMs) {
        this.members = members;
        this.result = result;
        this.outputCount = outputCount;
        this.startMs = startMs;
    }

    /** Seals {@code participants} and starts their commit. Returns null if none of them has a share. */
    static @Nullable Transaction start(Collection<Participant> participants, Session session, Scheduling scheduling) {
        List<Member> members = new ArrayList<>();
        List<Collection<ProducerRecord<byte[], byte[]>>> outputs = new ArrayList<>();
        List<ProducerRecord<byte[], byte[]>> parts = new ArrayList<>();
        int outputCount = 0;
        for (Participant participant : participants) {
            Participant.Share share = participant.seal();
            if (share != null) {
                members.add(new Member(participant, share.record(), parts.size()));
                outputs.add(share.outputs());
                outputCount += share.outputs().size();
                parts.addAll(share.parts());
            }
        }
        return members.isEmpty()
                ? null
                : new Transaction(
                        members,
                        scheduling.watch(session.commit(PackedRecords.concatenate(outputs), parts)),
                        outputCount,
                        scheduling.getNowMs());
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
            for (Member member : members) {
                member.participant()
                        .onCommitted(new CommittedRecord(member.record(), offsets[member.firstPartIndex()]));
            }
            listener.onCommit(getElapsedMs(nowMs), members.size(), outputCount);
        }
        return failure;
    }
}

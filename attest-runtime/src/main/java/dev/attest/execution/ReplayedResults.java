package dev.attest.execution;

import dev.attest.store.InputProgress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The digests of the results that the replay of one input has suppressed. A call that fails adds none. */
final class ReplayedResults extends RecordTransaction.Participant {
    private record Result(long offset, ReplayDigest.ResultHash hash) {}

    private final String topic;
    private final RecordTransaction transaction;
    private final List<Result> pendingResults = new ArrayList<>();
    private ReplayDigest handoverDigest;
    private @Nullable ReplayExpectation expectation;

    ReplayedResults(String topic, InputProgress progress, RecordTransaction transaction) {
        this.topic = topic;
        this.transaction = transaction;
        handoverDigest = ReplayDigest.fromProgress(progress, topic);
        expectation = ReplayExpectation.fromProgress(progress, topic);
    }

    void addResult(long offset, byte[] decision, byte[] value) {
        if (pendingResults.isEmpty()) {
            transaction.enlist(this);
        }
        transaction.countWrite(0);
        pendingResults.add(new Result(offset, ReplayDigest.ResultHash.fromResult(decision, value)));
    }

    @Nullable
    ReplayExpectation getExpectation() {
        return expectation;
    }

    void removeExpectation() {
        expectation = null;
    }

    void saveAttributes(HandoverState handover, Map<String, String> attributes) {
        (handover.isFinal() ? ReplayDigest.EMPTY : handoverDigest).saveAttribute(topic, attributes);
        ReplayExpectation.saveAttribute(topic, expectation, attributes);
    }

    @Override
    void applyWrites() {
        for (Result result : pendingResults) {
            handoverDigest = handoverDigest.addResult(result.offset(), result.hash());
            if (expectation != null) {
                expectation = expectation.addReplayedResult(result.offset(), result.hash());
            }
        }
        pendingResults.clear();
    }

    @Override
    void discardWrites() {
        pendingResults.clear();
    }
}

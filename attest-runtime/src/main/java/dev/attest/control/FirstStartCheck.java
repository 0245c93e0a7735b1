package dev.attest.control;

import dev.attest.log.Log;
import dev.attest.log.OffsetRange;
import dev.attest.runtime.Request;
import dev.attest.runtime.Scheduling;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;

/**
 * Decides why the control topic has no identity record. If the changelog has records, the control topic was lost, and
 * the claims with it.
 */
final class FirstStartCheck {
    enum Result {
        PENDING,
        FIRST_START,
        CONTROL_TOPIC_LOST
    }

    private final ControlReader control;
    private final List<Request<OffsetRange>> requests;
    private boolean hasSeenChangelogRecords;

    FirstStartCheck(Log log, String changelogTopic, int partitionCount, ControlReader control, Scheduling scheduling) {
        this.control = control;
        requests = IntStream.range(0, partitionCount)
                .mapToObj(index -> new TopicPartition(changelogTopic, index))
                .map(partition ->
                        new Request<>("find the end of " + partition, scheduling, () -> log.getOffsets(partition)))
                .toList();
    }

    /** Requires that the control view is caught up and has no identity record. */
    Result poll() {
        if (hasSeenChangelogRecords) {
            return Result.CONTROL_TOPIC_LOST;
        }
        if (requests.stream().filter(Request::poll).count() < requests.size()) {
            return Result.PENDING;
        }
        if (requests.stream().allMatch(request -> request.getResult().end() == 0)) {
            return Result.FIRST_START;
        }
        // Another worker may have started meanwhile. Its identity record precedes its first changelog record.
        hasSeenChangelogRecords = true;
        control.requestEnd();
        return Result.PENDING;
    }
}

package dev.attest.cli.recover;

import dev.attest.control.ControlRecord.RecordDecision;
import dev.attest.log.Cursor;
import dev.attest.log.FetchedRecords;
import dev.attest.log.Log;
import dev.attest.log.LogDescription;
import dev.attest.log.LogReader;
import dev.attest.log.OffsetRange;
import dev.attest.program.RecordFingerprints;
import dev.attest.program.RecordId;
import dev.attest.program.StageOffsets;
import dev.attest.recovery.ChangelogSource;
import dev.attest.runtime.BlockingScheduling;
import dev.attest.store.CommittedRecord;
import dev.attest.store.InputPosition;
import dev.attest.store.InputProgress;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Reads the input records that decisions name, and how far their tasks have committed. */
final class InputRecords {
    private static final UUID NO_TOPIC = new UUID(0, 0);

    private final Log log;
    private final ChangelogSource changelog;

    InputRecords(Log log, String applicationId) {
        this.log = log;
        changelog = new ChangelogSource(log, applicationId, BlockingScheduling::new);
    }

    /** Returns a decision that applies only to the record that now has the ID {@code record}. */
    RecordDecision createDecision(RecordId record, RecordDecision.Action action) {
        if (!record.isInputRecord()) {
            return new RecordDecision(record, NO_TOPIC, action);
        }
        LogDescription.Topic topic = findTopic(record.getInput().topic());
        if (topic == null) {
            throw new IllegalArgumentException("topic " + record.getInput().topic() + " does not exist");
        }
        FetchedRecords records = readBatch(record);
        if (records == null) {
            OffsetRange range = log.getOffsets(record.getInput()).join();
            throw new IllegalArgumentException(
                    record + " does not exist or is not committed: the partition starts at offset " + range.start()
                            + " and ends before " + range.end());
        }
        return new RecordDecision(record, topic.id(), action, RecordFingerprints.computeFingerprint(records, 0));
    }

    /** Returns a batch that starts with the record of {@code decision}, or null if the input has lost it. */
    @Nullable
    FetchedRecords findRecord(RecordDecision decision) {
        LogDescription.Topic topic = findTopic(decision.record().getInput().topic());
        FetchedRecords records =
                topic != null && topic.id().equals(decision.topicId()) ? readBatch(decision.record()) : null;
        return records != null && RecordFingerprints.matchesRecord(decision.fingerprint(), records, 0) ? records : null;
    }

    LogDescription.@Nullable Topic findTopic(String name) {
        return log.describeTopics(List.of(name)).join().topics().get(name);
    }

    InputProgress readProgress(int partition) {
        CommittedRecord last = changelog.findConfirmedCommit(partition);
        return last == null ? InputProgress.INITIAL : last.record().getHeader().progress();
    }

    static boolean hasPassed(InputProgress progress, RecordDecision decision) {
        return StageOffsets.getProcessedOffset(progress, decision.record().source())
                > Math.max(0, decision.record().position());
    }

    private @Nullable FetchedRecords readBatch(RecordId record) {
        OffsetRange range = log.getOffsets(record.getInput()).join();
        if (record.position() < range.start() || record.position() >= range.end()) {
            return null;
        }
        BlockingScheduling scheduling = new BlockingScheduling();
        List<FetchedRecords> batches = new ArrayList<>();
        try (LogReader reader = log.openReader(LogReader.Purpose.INPUT);
                Cursor cursor = reader.openCursor(
                        record.getInput(), new InputPosition(record.position(), -1), scheduling::wake)) {
            scheduling.waitUntil(record.toString(), () -> {
                Cursor.Batch batch = cursor.poll();
                return batch != null && batch.next().offset() > record.position() && batches.add(batch.records());
            });
        }
        FetchedRecords records = batches.get(0);
        return !records.isEmpty() && records.getOffset(0) == record.position() ? records : null;
    }
}

package dev.attest.recovery;

import dev.attest.changelog.ChainCheck;
import dev.attest.changelog.LogDamageException;
import dev.attest.log.OffsetRange;
import dev.attest.store.CommittedRecord;
import dev.attest.store.DigestMigration;
import dev.attest.store.Evidence;
import dev.attest.store.TaskIdentity;
import dev.attest.store.TaskReport;
import dev.attest.store.engine.TaskInspector;
import dev.attest.store.error.CorruptionException;
import dev.attest.task.Verdict;
import dev.attest.task.Verdict.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/** Predicts the verdict on a stopped worker's copy, without a claim or a barrier. */
public final class CopyAudit {
    private CopyAudit() {}

    /** Waits for the markers of every commit that Kafka has confirmed, and then audits the copy. */
    public static Verdict auditAfterMarkers(
            TaskInspector inspector, ChangelogSource source, int partition, boolean isDeep) {
        if (partition >= source.getPartitionCount()) {
            return auditCopy(inspector, source, partition, isDeep);
        }
        var unused = source.findLastCommitPoint(partition, source.fetchConfirmedEnd(partition));
        return source.retryAfterTruncation(partition, () -> auditCopy(inspector, source, partition, isDeep));
    }

    /** Audits the copy against the commits below the last stable offset. */
    public static Verdict auditCopy(TaskInspector inspector, ChangelogSource source, int partition, boolean isDeep) {
        if (partition >= source.getPartitionCount()) {
            return new Verdict(Kind.HALT, "the changelog has only " + source.getPartitionCount() + " partitions");
        }
        TaskIdentity identity = source.getIdentity(partition);
        List<DigestMigration> audits = new ArrayList<>();
        TaskReport report =
                isDeep ? inspector.verifyTaskContent(identity, audits::add) : inspector.verifyTask(identity);
        if (report.evidence().kind() == Evidence.Kind.FOREIGN) {
            return new Verdict(Kind.HALT, report.evidence().detail());
        }
        try {
            Verdict verdict = compareWithLog(report, source, partition);
            if (verdict.kind() != Kind.REBUILD) {
                audits.forEach(audit -> compareEntries(audit, source, partition));
            }
            return verdict;
        } catch (CorruptionException e) {
            return new Verdict(Kind.REBUILD, String.valueOf(e.getMessage()));
        } catch (LogDamageException e) {
            return new Verdict(Kind.HALT, String.valueOf(e.getMessage()));
        }
    }

    /** Does nothing for a copy whose oldest entries the changelog no longer has. */
    private static void compareEntries(DigestMigration audit, ChangelogSource source, int partition) {
        if (audit.getStartOffset() >= source.getOffsets(partition).start()) {
            AtomicBoolean hasEnded = new AtomicBoolean();
            source.readCommits(
                    partition,
                    audit.getStartOffset(),
                    0,
                    commit -> hasEnded.set(hasEnded.get() || audit.addCommit(commit.record())));
        }
    }

    private static Verdict compareWithLog(TaskReport report, ChangelogSource source, int partition) {
        // The log start is read first: it never passes the rebuild start of a later commit.
        OffsetRange range = source.getOffsets(partition);
        CommittedRecord last = source.findLastCommit(partition);
        source.openChangelog(partition)
                .checkLogStart(
                        range.start(), last == null ? null : last.record().getHeader());
        TaskReport.Content content = report.content();
        if (content == null) {
            return new Verdict(Kind.REBUILD, report.evidence().detail());
        }
        String commit = ChainCheck.describe(content.commit());
        long offset = content.commit().offset();
        if (offset < range.start()) {
            ChainCheck.checkTimelines(
                    source.openChangelog(partition).partition(),
                    content.commit(),
                    last == null ? null : last.record().getHeader());
            return new Verdict(Kind.REBUILD, commit + " is older than the log start, offset " + range.start());
        }

        AtomicLong laterCount = new AtomicLong();
        source.readDescendants(partition, content, next -> laterCount.incrementAndGet());
        if (!content.isComplete()) {
            return new Verdict(Kind.REBUILD, "an interrupted rebuild can resume from " + commit);
        }
        return laterCount.get() == 0
                ? new Verdict(Kind.REUSE, commit + " is the last one")
                : new Verdict(Kind.REPLAY, commit + " is " + laterCount + " commit(s) behind");
    }
}

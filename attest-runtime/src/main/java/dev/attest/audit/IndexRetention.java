package dev.attest.audit;

import dev.attest.store.CommitPoint;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Keeps one task's output indexes until no other task's {@link SharedOrphanSearch} needs them. */
final class IndexRetention {
    private final TruncationAudit audit;
    private final List<String> sharedTopics;
    private @Nullable CommitPoint scannedCommit;
    private @Nullable CommitPoint releasedCommit;
    private long ticket = -1;

    IndexRetention(TruncationAudit audit, List<String> sharedTopics) {
        this.audit = audit;
        this.sharedTopics = sharedTopics;
    }

    /** Returns the last commit up to {@code auditedCommit} whose results every task's checkpoint has passed, or null. */
    @Nullable
    CommitPoint pollReleasedCommit(@Nullable CommitPoint auditedCommit) {
        if (ticket >= 0 && audit.hasPassed(ticket)) {
            releasedCommit = scannedCommit;
            ticket = -1;
        }
        if (ticket < 0 && auditedCommit != null && !auditedCommit.equals(scannedCommit)) {
            scannedCommit = auditedCommit;
            ticket = audit.requestScan(sharedTopics);
        }
        return releasedCommit;
    }
}

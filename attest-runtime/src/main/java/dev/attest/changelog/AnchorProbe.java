package dev.attest.changelog;

import dev.attest.control.HaltCause;
import dev.attest.control.LogMonitor;
import dev.attest.runtime.Request;
import dev.attest.store.CommitPoint;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the changelog has lost the last commit of a copy that has no {@link Barrier}. A fetch can show a stale end, so
 * it appends a record outside any transaction, whose offset is above every commit that the log has. Readers skip that record.
 */
public final class AnchorProbe {
    private static final byte[] KEY = "probe".getBytes(StandardCharsets.UTF_8);

    /** A copy of another worker's files is ahead of the last stable offset until the marker of its commit arrives. */
    private static final long DELAY_MS = 10_000;

    private final Changelog changelog;
    private final CommitPoint anchor;
    private final LogMonitor monitor;
    private final long appendTimeMs;
    private long topicCheckTicket = -1;
    private @Nullable Request<Long> append;

    public AnchorProbe(Changelog changelog, CommitPoint anchor, LogMonitor monitor) {
        this.monitor = monitor;
        this.changelog = changelog;
        this.anchor = anchor;
        appendTimeMs = changelog.scheduling().getNowMs() + DELAY_MS;
    }

    public CommitPoint getAnchor() {
        return anchor;
    }

    /**
     * Throws {@link LogDamageException} once the log is known to lack the anchor.
     *
     * @param position that of a reader which has started at the anchor and has not found it, or -1
     */
    public void checkAnchor(long position) {
        if (topicCheckTicket < 0 && changelog.scheduling().hasReached(appendTimeMs)) {
            // A recreated changelog lacks the anchor too, and must stay empty.
            topicCheckTicket = monitor.requestCheck();
        }
        if (append == null && topicCheckTicket >= 0 && monitor.hasPassed(topicCheckTicket)) {
            append = new Request<>(
                    "append a probe to " + changelog.partition(),
                    changelog.scheduling(),
                    () -> changelog.log().append(changelog.partition(), KEY.clone(), null));
        }
        if (append != null
                && append.poll()
                && (append.getResult() <= anchor.offset() || position > append.getResult())) {
            throw new LogDamageException(
                    new HaltCause.LostCommits(),
                    "the disk holds " + ChainCheck.describe(anchor) + ", but " + changelog.partition()
                            + " has no commit there");
        }
    }
}

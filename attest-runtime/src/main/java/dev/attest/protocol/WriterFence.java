package dev.attest.protocol;

import dev.attest.changelog.Changelog;
import dev.attest.changelog.RecentWriters;
import dev.attest.log.BatchHeader;
import dev.attest.log.BatchPage;
import dev.attest.log.LogException;
import dev.attest.runtime.Request;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fences the {@link RecentWriters} whose control epoch differs from that of one claim, because an election can have lost
 * their claims or this one. After such a fence, the claim passes another barrier and repeats the check ({@code
 * models/claims.pml}).
 */
public final class WriterFence {
    /** The results of {@link #poll}. */
    public enum Status {
        PENDING,
        /** A session was fenced after the barrier. The next poll starts a new check. */
        NEEDS_BARRIER,
        COMPLETE
    }

    private static final Logger LOGGER = LoggerFactory.getLogger(WriterFence.class);

    private final SessionClaim claim;
    private final Changelog changelog;
    private final Map<UUID, Request<Void>> fences = new LinkedHashMap<>();
    private @Nullable Request<Optional<UUID>> committer;
    private Status status = Status.NEEDS_BARRIER;
    private int fenceCountAtBarrier;

    public WriterFence(SessionClaim claim, Changelog changelog) {
        this.claim = claim;
        this.changelog = changelog;
    }

    /** Advances the check. {@code writers} are those of a reader that has passed the claim's latest barrier. */
    public Status poll(RecentWriters writers) {
        if (status == Status.NEEDS_BARRIER) {
            startCheck(writers);
        }
        if (committer != null && committer.poll()) {
            committer.getResult().ifPresent(this::startFence);
            committer = null;
        }
        if (committer == null && fences.values().stream().allMatch(Request::poll)) {
            status = fences.size() > fenceCountAtBarrier ? Status.NEEDS_BARRIER : Status.COMPLETE;
        }
        return status;
    }

    public boolean isComplete() {
        return status == Status.COMPLETE;
    }

    private void startCheck(RecentWriters writers) {
        status = Status.PENDING;
        fenceCountAtBarrier = fences.size();
        writers.listSessionsOfOtherEpochs(claim.getControlEpoch()).forEach(this::startFence);
        long offset = writers.findCommitOfOtherEpoch(claim.getControlEpoch());
        if (offset >= 0) {
            committer = new Request<>(
                    "find the session that wrote offset " + offset + " of " + changelog.partition(),
                    changelog.scheduling(),
                    () -> changelog
                            .log()
                            .readBatches(changelog.partition(), offset)
                            .thenCompose(page -> findSession(page, offset)));
        }
    }

    /** Gives no session for a commit that is mirrored or deleted, or whose transactional ID has expired. */
    private CompletableFuture<Optional<UUID>> findSession(BatchPage page, long offset) {
        if (page.nextOffset() <= offset) {
            throw new LogException("the leader of " + changelog.partition() + " did not return offset " + offset, null);
        }
        return page.batches().stream()
                .filter(batch -> batch.kind() == BatchHeader.Kind.TRANSACTIONAL
                        && batch.baseOffset() <= offset
                        && offset <= batch.lastOffset())
                .findFirst()
                .map(batch -> changelog.log().findSessionId(batch.producerId()))
                .orElseGet(() -> CompletableFuture.completedFuture(Optional.empty()));
    }

    private void startFence(UUID sessionId) {
        if (!sessionId.equals(claim.getSession().getId()) && !fences.containsKey(sessionId)) {
            LOGGER.debug(
                    "Task {}: fencing session {}, because the control topic has had a leader election",
                    changelog.partition().partition(),
                    sessionId);
            fences.put(
                    sessionId,
                    new Request<>(
                            "fence session " + sessionId,
                            changelog.scheduling(),
                            () -> claim.getFencer().fence(sessionId)));
        }
    }
}

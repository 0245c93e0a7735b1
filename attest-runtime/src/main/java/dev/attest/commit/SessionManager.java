package dev.attest.commit;

import dev.attest.log.Log;
import dev.attest.log.SessionIds;
import dev.attest.log.TransactionWriter;
import dev.attest.runtime.Backoff;
import dev.attest.runtime.RandomIds;
import dev.attest.runtime.Scheduling;
import dev.attest.store.FeatureLevel;
import java.time.Duration;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts one thread's sessions, and rotates their producers when epochs run low or the feature level rises. */
public final class SessionManager {
    private static final Logger LOGGER = LoggerFactory.getLogger(SessionManager.class);

    /** Kafka expires an unused transactional ID, such as the spare one, after 7 days by default. */
    private static final long MAX_PRODUCER_AGE_MS = Duration.ofDays(1).toMillis();

    private final Log log;
    private final Scheduling scheduling;
    private final RandomGenerator random;
    private final Supplier<@Nullable FeatureLevel> levelSource;
    private final Backoff backoff = new Backoff(50, 1_000);
    private @Nullable Session session;
    private @Nullable FeatureLevel level;
    private long nextAttemptMs = Long.MIN_VALUE;
    private long creationMs;
    private boolean isRotationRequested;

    /** {@code levelSource} returns null until the application's level is known. */
    public SessionManager(
            Log log, Scheduling scheduling, RandomGenerator random, Supplier<@Nullable FeatureLevel> levelSource) {
        this.log = log;
        this.scheduling = scheduling;
        this.random = random;
        this.levelSource = levelSource;
    }

    @Nullable
    Session getSession() {
        return session;
    }

    /** Returns the session if a claim may name it, or null. */
    @Nullable
    Session getReadySession() {
        if (session == null || !session.isReady() || updateLevel() == null) {
            return null;
        }
        return session.getProducers().getCount() <= getProducerCount() ? session : null;
    }

    /** Only a session that commits can complete a rotation. */
    void recordCommit(TransactionWriter writer) {
        isRotationRequested |= writer.isNearLastEpoch() || scheduling.getNowMs() - creationMs > MAX_PRODUCER_AGE_MS;
    }

    /** Starts a session or advances its rotation. {@code isIdle} says that no transaction is in flight. */
    void advance(boolean isIdle) {
        updateLevel();
        if (session == null) {
            if (scheduling.hasReached(nextAttemptMs)) {
                session = new Session(createSessionId(), log, scheduling);
            }
            return;
        }
        Rotation rotation = session.getRotation();
        Producers next = rotation.getNextProducers();
        if (next == null) {
            boolean isNeeded = isRotationRequested || session.getProducers().getCount() != getProducerCount();
            if (isNeeded && scheduling.hasReached(nextAttemptMs)) {
                rotation.start(new Producers(createSessionId(), log, scheduling));
            }
        } else if (next.getFailure() != null) {
            LOGGER.warn("Session {} cannot initialize its next producers: {}", session.getId(), next.getFailure());
            rotation.cancel();
            postponeAttempt();
        } else if (isIdle) {
            UUID previousId = session.getId();
            if (session.rotateProducers()) {
                LOGGER.info("Session {} continues as {}", previousId, session.getId());
                isRotationRequested = false;
                scheduling.scheduleStep(0);
            }
        }
    }

    /** Forgets the session, which has ended. */
    void discardSession() {
        session = null;
        isRotationRequested = false;
        postponeAttempt();
    }

    private void postponeAttempt() {
        nextAttemptMs = scheduling.getNowMs() + backoff.recordFailure(scheduling.getNowMs());
    }

    private @Nullable FeatureLevel updateLevel() {
        FeatureLevel current = level == FeatureLevel.LATEST ? level : levelSource.get();
        level = current == null ? level : current;
        return level;
    }

    /** A worker of format version 1 fences only one producer. The initialization does not wait for the level. */
    private int getProducerCount() {
        return level == FeatureLevel.LEVEL_1 ? 1 : Producers.FULL_COUNT;
    }

    private UUID createSessionId() {
        creationMs = scheduling.getNowMs();
        return SessionIds.createSessionId(RandomIds.createId(random), getProducerCount());
    }
}

package dev.attest.commit;

import dev.attest.log.Log;
import dev.attest.log.TransactionWriter;
import dev.attest.runtime.Backoff;
import dev.attest.runtime.Scheduling;
import java.time.Duration;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts one thread's sessions, and rotates their producers when their epochs run low, they are a day old, or the {@link CoordinatorBalancer} asks for it. */
public final class SessionManager {
    private static final Logger LOGGER = LoggerFactory.getLogger(SessionManager.class);

    /** Kafka expires an unused transactional ID, such as the spare one, after 7 days by default. */
    private static final long MAX_PRODUCER_AGE_MS = Duration.ofDays(1).toMillis();

    private final Log log;
    private final Scheduling scheduling;
    private final CoordinatorBalancer balancer;
    private final Backoff backoff = new Backoff(50, 1_000);
    private @Nullable Session session;
    private long nextAttemptMs = Long.MIN_VALUE;
    private long creationMs;
    private boolean isRotationRequested;

    public SessionManager(Log log, Scheduling scheduling, CoordinatorBalancer balancer) {
        this.log = log;
        this.scheduling = scheduling;
        this.balancer = balancer;
    }

    @Nullable
    Session getSession() {
        return session;
    }

    /** Returns the session if a claim may name it, or null. */
    @Nullable
    Session getReadySession() {
        return session != null && session.isReady() ? session : null;
    }

    void recordAcquisition() {
        balancer.recordAcquisition(scheduling.getNowMs());
    }

    /** Only a session that commits can complete a rotation. */
    void recordCommit(Producers producers, TransactionWriter writer) {
        isRotationRequested |= writer.isNearLastEpoch() || scheduling.getNowMs() - creationMs > MAX_PRODUCER_AGE_MS;
        isRotationRequested = isRotationRequested
                || balancer.recordCommit(
                        producers.getSessionId(), producers.findIndex(writer), writer, scheduling.getNowMs());
        producers.setAvoidedIndex(balancer.getAvoidedIndex(producers.getSessionId()));
    }

    /** Starts a session or advances its rotation. {@code isIdle} says that no transaction is in flight. */
    void advance(boolean isIdle) {
        if (session == null) {
            if (scheduling.hasReached(nextAttemptMs)) {
                session = new Session(createSessionId(), log, scheduling);
            }
            return;
        }
        Rotation rotation = session.getRotation();
        Producers next = rotation.getNextProducers();
        if (next == null) {
            if (isRotationRequested && scheduling.hasReached(nextAttemptMs)) {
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

    private UUID createSessionId() {
        creationMs = scheduling.getNowMs();
        return balancer.createSessionId();
    }
}

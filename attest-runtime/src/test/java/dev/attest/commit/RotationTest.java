package dev.attest.commit;

import static dev.attest.commit.FakeThread.INTERVAL_MS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.log.SessionIds;
import java.time.Duration;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class RotationTest {
    private final FakeThread thread = new FakeThread();

    @Test
    void producersChangeWithoutAPauseOnceEveryClaimIsRenewed() {
        Session session = startRotation("first", "second");
        UUID nextId = session.getRotation().getNextId();
        session.getRotation().markRenewed("first");
        thread.runSteps(1_000);
        assertThat(session.getId()).isNotEqualTo(nextId);
        session.getRotation().markRenewed("second");
        assertThat(thread.runSteps(1_000)).hasSize(10).allMatch(seal -> seal.periodMs() == INTERVAL_MS);
        assertThat(session.getId()).isEqualTo(nextId);
        assertThat(thread.writers)
                .extracting(writer -> writer.isClosed)
                .containsExactly(true, true, true, false, false, false);
    }

    @Test
    void transactionThatStartedBeforeTheRenewalDoesNotConfirmIt() {
        Session session = startRotation("claim");
        UUID firstId = session.getId();
        thread.runUntilSeal();
        session.getRotation().markRenewed("claim");
        thread.runUntilSeal();
        assertThat(session.getId()).isEqualTo(firstId);
        thread.runUntilSeal();
        assertThat(session.getId()).isNotEqualTo(firstId);
    }

    @Test
    void sessionIdNamesAllProducers() {
        thread.runSteps(10);
        Session session = thread.cycle.getReadySession();
        assertThat(SessionIds.listProducerIds(session.getId()))
                .hasSize(3)
                .doesNotHaveDuplicates()
                .allMatch(id -> SessionIds.getSessionId(id).equals(session.getId()));
    }

    @Test
    void producersAreReplacedBeforeTheSpareOneExpires() {
        thread.runSteps(1_000);
        UUID firstId = thread.cycle.getReadySession().getId();
        thread.nowMs += Duration.ofDays(1).toMillis();
        thread.runSteps(1_000);
        assertThat(thread.cycle.getReadySession().getId()).isNotEqualTo(firstId);
    }

    private Session startRotation(String... claims) {
        thread.runSteps(5_000);
        Session session = thread.cycle.getReadySession();
        for (String claim : claims) {
            session.getRotation().addClaim(claim);
        }
        thread.lastWriter.isNearLastEpoch = true;
        thread.runSteps(1_000);
        assertThat(session.getRotation().getNextId()).isNotNull();
        return session;
    }
}

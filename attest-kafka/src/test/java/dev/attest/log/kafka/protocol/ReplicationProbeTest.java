package dev.attest.log.kafka.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.log.Topics;
import java.util.SplittableRandom;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class ReplicationProbeTest {
    @Test
    void probeIdSharesThePrefixAndHashCodeAndIsNoSession() {
        Topics topics = Topics.createInternal("payments");
        SplittableRandom random = new SplittableRandom(1);
        for (int index = 0; index < 1_000; index++) {
            String transactionalId = topics.getTransactionalId(new UUID(random.nextLong(), random.nextLong()));
            String probeId = ReplicationProbe.createId(transactionalId);
            assertThat(probeId)
                    .startsWith(transactionalId)
                    .hasSameHashCodeAs(transactionalId)
                    .matches("\\p{Graph}+");
            assertThat(topics.findSessionId(probeId)).isEmpty();
        }
    }
}

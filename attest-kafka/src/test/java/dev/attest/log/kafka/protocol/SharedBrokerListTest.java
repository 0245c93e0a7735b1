package dev.attest.log.kafka.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.apache.kafka.common.Node;
import org.junit.jupiter.api.Test;

class SharedBrokerListTest {
    private final SharedBrokerList list = new SharedBrokerList();

    private void recordAnswer(long sentMs, long receivedMs) {
        list.recordAnswer(new SharedBrokerList.Answer(Node.noNode(), List.of(), sentMs, receivedMs));
    }

    @Test
    void oneClientProbesInEachIntervalUnlessItsSourceIsSilent() {
        recordAnswer(0, 1);
        assertThat(list.claimProbe(2_000, 2_000)).isFalse();
        assertThat(list.claimProbe(2_000, 2_001)).isTrue();
        assertThat(list.claimProbe(2_000, 2_100)).isFalse();
        assertThat(list.claimProbe(2_000, 2_101)).isTrue();
    }

    @Test
    void retryIntervalGrowsOnlyWhileEveryAnswerIsSlow() {
        for (int index = 0; index < 4; index++) {
            assertThat(list.getRetryIntervalMs()).isEqualTo(100);
            recordAnswer(1_000L * index, 1_000L * index + 700);
        }
        assertThat(list.getRetryIntervalMs()).isEqualTo(1_400);

        recordAnswer(5_000, 5_001);
        assertThat(list.getRetryIntervalMs()).isEqualTo(100);
    }

    @Test
    void lateAnswerDoesNotReplaceThatOfALaterRequest() {
        recordAnswer(100, 101);
        recordAnswer(0, 4_000);

        assertThat(list.getLatest()).extracting(SharedBrokerList.Answer::sentMs).isEqualTo(100L);
    }
}

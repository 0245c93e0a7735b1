package dev.attest.log.kafka.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.log.ThreadSupervisor;
import java.util.Map;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.KafkaException;
import org.junit.jupiter.api.Test;

class CredentialSourceTest {
    private final AdminClientConfig config = new AdminClientConfig(Map.of("bootstrap.servers", "127.0.0.1:1"));
    private final ThreadSupervisor supervisor = new ThreadSupervisor();
    private long nowMs;
    private final CredentialSource source = new CredentialSource(Map::of, supervisor, () -> nowMs);

    @Test
    void onlyALastingFailureStopsTheWorker() {
        failLoad();
        source.loadCredentials(config, current -> current);
        nowMs += CredentialSource.FAILURE_TIMEOUT_MS;
        failLoad();
        assertThat(supervisor.getFatalError()).isNull();
        nowMs += CredentialSource.FAILURE_TIMEOUT_MS;
        failLoad();
        assertThat(supervisor.getFatalError()).hasMessageContaining("wrong password");
    }

    @Test
    void failuresThatAreFarApartDoNotStopTheWorker() {
        failLoad();
        nowMs += 100 * CredentialSource.FAILURE_TIMEOUT_MS;
        failLoad();

        assertThat(supervisor.getFatalError()).isNull();
    }

    private void failLoad() {
        assertThatThrownBy(() -> source.loadCredentials(config, current -> {
                    throw new KafkaException("wrong password");
                }))
                .isInstanceOf(KafkaException.class);
    }
}

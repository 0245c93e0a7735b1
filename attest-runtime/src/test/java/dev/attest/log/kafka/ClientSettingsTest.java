package dev.attest.log.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.config.AttestConfig;
import java.util.Map;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.junit.jupiter.api.Test;

class ClientSettingsTest {
    @Test
    void adminClientWakesUpOftenEnoughToEnforceItsRequestTimeout() {
        ClientSettings settings = new ClientSettings(AttestConfig.of(
                Map.of("bootstrap.servers", "127.0.0.1:1", "application.id", "test", "state.dir", "unused")));
        AdminClientConfig admin = new AdminClientConfig(settings.createAdminSettings("marker"));
        assertThat(admin.getLong("metadata.max.age.ms")).isLessThan(admin.getInt("request.timeout.ms"));
    }
}

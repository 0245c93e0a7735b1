package dev.attest.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A security plug-in can define keys of its own, which look like Kafka's misspelt ones. */
class PluginSettingsTest {
    private static final String MISSPELT_KEY = "ssl.trust.store.path";

    private final Map<String, Object> settings = new HashMap<>(
            Map.of("bootstrap.servers", "127.0.0.1:9092", "application.id", "app", MISSPELT_KEY, "trust.jks"));

    @Test
    void misspeltKeyIsRefusedWithoutAPlugin() {
        assertThatThrownBy(() -> AttestConfig.of(settings)).hasMessageContaining(MISSPELT_KEY);
    }

    @Test
    void misspeltKeyIsRefusedWithAPlugin() {
        settings.put("ssl.engine.factory.class", Object.class);

        assertThatThrownBy(() -> AttestConfig.of(settings))
                .hasMessageContainingAll(MISSPELT_KEY, AttestConfig.SECURITY_PLUGIN_KEYS);
    }

    @Test
    void declaredKeyReachesThePlugin() {
        settings.put("ssl.engine.factory.class", Object.class);
        settings.put(AttestConfig.SECURITY_PLUGIN_KEYS, MISSPELT_KEY);

        assertThat(AttestConfig.of(settings).getOverrides(KafkaScope.PRODUCER))
                .containsEntry(MISSPELT_KEY, "trust.jks");
    }
}

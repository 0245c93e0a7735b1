package dev.attest.config;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.faults.KnownBug;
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
    @KnownBug("Expecting code to raise a throwable")
    void misspeltKeyIsRefusedWithAPlugin() {
        settings.put("ssl.engine.factory.class", Object.class);

        assertThatThrownBy(() -> AttestConfig.of(settings)).hasMessageContaining(MISSPELT_KEY);
    }
}

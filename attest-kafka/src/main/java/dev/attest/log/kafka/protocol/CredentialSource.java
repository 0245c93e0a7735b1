package dev.attest.log.kafka.protocol;

import dev.attest.log.LogException;
import dev.attest.log.ThreadSupervisor;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.AbstractConfig;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Loads the security settings of the clients of one role, whose files and passwords can be renewed. Thread-safe. */
public final class CredentialSource {
    /** The setting under which clients share an instance. */
    public static final String SETTING = "attest.internal.credential.source";

    /** Exceeds the time between the renewal of a file and that of its password. */
    static final long FAILURE_TIMEOUT_MS = 20_000;

    /** Limits the calls of config providers, which can be remote, while a broker rejects the credentials. */
    static final long RELOAD_INTERVAL_MS = 2_000;

    private static final Logger LOGGER = LoggerFactory.getLogger(CredentialSource.class);

    private final Supplier<Map<String, Object>> settingsLoader;
    private final ThreadSupervisor supervisor;
    private final LongSupplier clockMs;
    private long firstFailureMs;
    private long lastFailureMs = Long.MIN_VALUE / 2;
    private long nextReloadMs = Long.MIN_VALUE;
    private volatile Map<String, Object> reloadedSettings = Map.of();

    /** {@code settingsLoader} returns the user's settings with the current values of their config providers. */
    public CredentialSource(
            Supplier<Map<String, Object>> settingsLoader, ThreadSupervisor supervisor, LongSupplier clockMs) {
        this.settingsLoader = settingsLoader;
        this.supervisor = supervisor;
        this.clockMs = clockMs;
    }

    static CredentialSource fromConfig(AbstractConfig config) {
        return config.originals().get(SETTING) instanceof CredentialSource shared
                ? shared
                : new CredentialSource(Map::of, new ThreadSupervisor(), BrokerConnections::getNowMs);
    }

    /** Returns the security settings as of the last reload, or none. */
    Map<String, Object> getReloadedSettings() {
        return reloadedSettings;
    }

    /** Reloads the settings, because a broker can have rejected a password that was rotated. */
    void reportAuthenticationFailure() {
        try {
            if (tryStartReload()) {
                reloadSettings();
            }
        } catch (RuntimeException e) {
            LOGGER.warn("Cannot read the config providers after a failed authentication: {}", e.toString());
        }
    }

    private synchronized boolean tryStartReload() {
        long nowMs = clockMs.getAsLong();
        if (nowMs < nextReloadMs) {
            return false;
        }
        nextReloadMs = nowMs + RELOAD_INTERVAL_MS;
        return true;
    }

    private void reloadSettings() {
        Map<String, Object> settings = new HashMap<>(settingsLoader.get());
        settings.keySet().removeIf(key -> !key.startsWith("ssl.") && !key.startsWith("sasl."));
        reloadedSettings = settings;
    }

    private AbstractConfig applyReloadedSettings(AbstractConfig config) {
        if (reloadedSettings.isEmpty()) {
            return config;
        }
        Map<String, Object> settings = new HashMap<>(config.originals());
        settings.putAll(reloadedSettings);
        return new AbstractConfig(AdminClientConfig.configDef(), settings, false);
    }

    /**
     * Applies {@code loader} to {@code config} with the reloaded settings, and after a failure reloads them. Failures for {@link
     * #FAILURE_TIMEOUT_MS} stop the worker: only a restart reads its configuration file again.
     */
    <T> T loadCredentials(AbstractConfig config, Function<AbstractConfig, T> loader) {
        try {
            T result;
            try {
                result = loader.apply(applyReloadedSettings(config));
            } catch (KafkaException e) {
                reloadSettings();
                result = loader.apply(applyReloadedSettings(config));
            }
            recordSuccess();
            return result;
        } catch (RuntimeException e) {
            recordFailure(e);
            throw e;
        }
    }

    private synchronized void recordSuccess() {
        lastFailureMs = Long.MIN_VALUE / 2;
    }

    private synchronized void recordFailure(RuntimeException cause) {
        long nowMs = clockMs.getAsLong();
        // A file that gets its loaded content back ends the failures without a successful load.
        firstFailureMs = nowMs - lastFailureMs > FAILURE_TIMEOUT_MS ? nowMs : firstFailureMs;
        lastFailureMs = nowMs;
        if (nowMs - firstFailureMs >= FAILURE_TIMEOUT_MS) {
            supervisor.reportFatalError(new LogException(
                    "Cannot load the credentials for Kafka (ssl.* and sasl.* settings) for " + FAILURE_TIMEOUT_MS
                            + " ms; restart the worker with current ones: " + cause,
                    cause));
        }
    }
}

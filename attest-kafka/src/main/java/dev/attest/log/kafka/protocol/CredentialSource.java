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

/** Loads the security settings of the clients of one role, whose files and passwords can be renewed. Thread-safe. */
public final class CredentialSource {
    /** The setting under which clients share an instance. */
    public static final String SETTING = "attest.internal.credential.source";

    /** Exceeds the time between the renewal of a file and that of its password. */
    static final long FAILURE_TIMEOUT_MS = 20_000;

    private static final long NEVER = Long.MAX_VALUE;

    private final Supplier<Map<String, Object>> settingsLoader;
    private final ThreadSupervisor supervisor;
    private final LongSupplier clockMs;
    private long firstFailureMs = NEVER;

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

    /**
     * Applies {@code loader} to {@code config}, and after a failure to the current settings. Failures for {@link
     * #FAILURE_TIMEOUT_MS} stop the worker: only a restart reads its configuration file again.
     */
    <T> T loadCredentials(AbstractConfig config, Function<AbstractConfig, T> loader) {
        try {
            T result;
            try {
                result = loader.apply(config);
            } catch (KafkaException e) {
                Map<String, Object> settings = new HashMap<>(config.originals());
                settings.putAll(settingsLoader.get());
                result = loader.apply(new AbstractConfig(AdminClientConfig.configDef(), settings, false));
            }
            recordSuccess();
            return result;
        } catch (RuntimeException e) {
            recordFailure(e);
            throw e;
        }
    }

    private synchronized void recordSuccess() {
        firstFailureMs = NEVER;
    }

    private synchronized void recordFailure(RuntimeException cause) {
        long nowMs = clockMs.getAsLong();
        firstFailureMs = Math.min(firstFailureMs, nowMs);
        if (nowMs - firstFailureMs >= FAILURE_TIMEOUT_MS) {
            supervisor.reportFatalError(new LogException(
                    "Cannot load the credentials for Kafka (ssl.* and sasl.* settings) for " + FAILURE_TIMEOUT_MS
                            + " ms; restart the worker with current ones: " + cause,
                    cause));
        }
    }
}

package dev.attest.cli.common;

import dev.attest.config.AttestConfig;
import dev.attest.config.ConfigurationException;
import dev.attest.config.KafkaScope;
import dev.attest.config.LocalPaths;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that name a Kafka cluster and an application. They override the properties file. */
public final class ConnectionOptions {
    private static final String BOOTSTRAP_SERVER = "--bootstrap-server";
    private static final String APPLICATION_ID = "--application-id";
    private static final String CONFIG = "--config";
    private static final int CONNECT_TIMEOUT_MS = 15_000;
    private static final int CONNECT_ATTEMPT_INTERVAL_MS = 1_000;

    @Option(
            names = BOOTSTRAP_SERVER,
            paramLabel = "HOST:PORT",
            description = "Brokers, separated by commas. Required unless --config sets bootstrap.servers.")
    @Nullable
    String bootstrapServers;

    @Option(names = APPLICATION_ID, paramLabel = "ID", description = "Default: payments.")
    @Nullable
    String applicationId;

    @Option(
            names = CONFIG,
            paramLabel = "FILE",
            description = "A properties file, for example with TLS and SASL settings.")
    @Nullable
    Path configFile;

    private final Map<String, Object> commandSettings = new TreeMap<>();
    private final Map<String, Object> defaultSettings = new TreeMap<>();

    /** Overrides a setting of the file with the value of a command's own option. */
    public void setSetting(String key, Object value) {
        commandSettings.put(key, value);
    }

    /** Replaces a default. The file takes precedence. */
    public void setDefaultSetting(String key, Object value) {
        defaultSettings.put(key, value);
    }

    /** Returns false if {@code name} is not one of these options. */
    public boolean setOption(String name, String value) {
        switch (name) {
            case BOOTSTRAP_SERVER -> bootstrapServers = value;
            case APPLICATION_ID -> applicationId = value;
            case CONFIG -> configFile = LocalPaths.parsePath(name, value);
            default -> {
                return false;
            }
        }
        return true;
    }

    /** Returns the settings of the file and the options, unvalidated and mutable. */
    public Map<String, Object> readSettings() {
        Map<String, Object> settings = configFile == null ? new TreeMap<>() : AttestConfig.readProperties(configFile);
        settings.putAll(commandSettings);
        defaultSettings.forEach(settings::putIfAbsent);
        settings.putIfAbsent(AttestConfig.APPLICATION_ID, "payments");
        overrideSetting(settings, AttestConfig.APPLICATION_ID, applicationId);
        overrideSetting(settings, AttestConfig.BOOTSTRAP_SERVERS, bootstrapServers);
        if (!settings.containsKey(AttestConfig.BOOTSTRAP_SERVERS)) {
            throw new ConfigurationException("--bootstrap-server is required");
        }
        return settings;
    }

    public AttestConfig createConfig() {
        return AttestConfig.of(readSettings());
    }

    public String getBootstrapServers() {
        return String.valueOf(readSettings().get(AttestConfig.BOOTSTRAP_SERVERS));
    }

    /** Returns the properties of a plain Kafka client. */
    public Map<String, Object> getClientProperties(KafkaScope scope) {
        Map<String, Object> properties = new HashMap<>(createConfig().getOverrides(scope));
        properties.put(AttestConfig.BOOTSTRAP_SERVERS, getBootstrapServers());
        return properties;
    }

    /** Like {@link #createConfig}, but fails within seconds if no broker answers, which a client takes a minute to report. */
    public AttestConfig createReachableConfig() {
        connectAdmin().close();
        return createConfig();
    }

    /**
     * Returns a client that has reached a broker. A client waits for its whole request timeout if the broker that it
     * selects is silent, so further clients are started until one has an answer.
     */
    public Admin connectAdmin() {
        Map<String, Object> properties = getClientProperties(KafkaScope.ADMIN);
        List<Admin> clients = new ArrayList<>();
        CompletableFuture<Admin> first = new CompletableFuture<>();
        try {
            while (!first.isDone()) {
                Admin client = Admin.create(properties);
                clients.add(client);
                var unused = client.describeCluster(new DescribeClusterOptions().timeoutMs(CONNECT_TIMEOUT_MS))
                        .clusterId()
                        .whenComplete((clusterId, failure) -> {
                            if (failure == null) {
                                first.complete(client);
                            } else {
                                first.completeExceptionally(failure);
                            }
                        });
                first.copy()
                        .completeOnTimeout(client, CONNECT_ATTEMPT_INTERVAL_MS, TimeUnit.MILLISECONDS)
                        .join();
            }
            clients.remove(first.join());
            return first.join();
        } catch (CompletionException e) {
            Throwable cause = Objects.requireNonNullElse(e.getCause(), e);
            throw new ConfigurationException(
                    "cannot connect to " + getBootstrapServers() + "; check the address and the security settings: "
                            + cause.getMessage(),
                    cause);
        } finally {
            clients.forEach(client -> client.close(Duration.ZERO));
        }
    }

    /** Sets {@code key} if its option was given. */
    public static void overrideSetting(Map<String, Object> settings, String key, @Nullable Object optionValue) {
        if (optionValue != null) {
            settings.put(key, optionValue);
        }
    }
}

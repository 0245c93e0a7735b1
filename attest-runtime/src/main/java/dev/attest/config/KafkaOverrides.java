package dev.attest.config;

import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.config.SaslConfigs;
import org.apache.kafka.common.config.types.Password;
import org.apache.kafka.common.security.JaasContext;

/**
 * The user's settings for Kafka clients and internal topics. A key without a prefix applies to each client that defines
 * it; a prefixed key takes precedence.
 */
final class KafkaOverrides {
    private static final String PROVIDER_PREFIX = "config.providers";
    private static final List<KafkaScope> CLIENTS = List.of(KafkaScope.ADMIN, KafkaScope.CONSUMER, KafkaScope.PRODUCER);
    private static final int MAX_COMPARED_KEY_LENGTH = 100;
    private static final int MAX_MISSPELLING_DISTANCE = 2;

    /** A PEM boundary or a line of Base64, which a properties file without line continuations turns into a key. */
    private static final Pattern PEM_LINE_PATTERN = Pattern.compile(".*-----(BEGIN|END).*|[A-Za-z0-9+/]{32,}");

    private static final Pattern PLUGIN_KEY_PATTERN =
            Pattern.compile("(\\w+\\.)?((ssl|sasl)\\..*\\.class|security\\.providers)");

    private static final Pattern SECURITY_KEY_PATTERN =
            Pattern.compile("((consumer|producer|admin)\\.)?(ssl|sasl|security)", Pattern.CASE_INSENSITIVE);

    private final Map<KafkaScope, Map<String, Object>> settingsByScope = new EnumMap<>(KafkaScope.class);
    private final Map<String, Object> redacted = new TreeMap<>();
    private final boolean usesSasl;

    /** Validates {@code settings}, in which variables are already resolved. */
    KafkaOverrides(Map<String, Object> settings) {
        requireKnownKeys(settings);
        usesSasl = settings.entrySet().stream()
                .anyMatch(entry -> entry.getKey().endsWith("security.protocol")
                        && entry.getValue().toString().toUpperCase(Locale.ROOT).contains("SASL"));
        Set<String> pluginKeys = listPluginKeys(settings);
        for (KafkaScope scope : KafkaScope.values()) {
            Map<String, Object> selected = new TreeMap<>();
            new TreeMap<>(settings).forEach((key, value) -> {
                if (pluginKeys.contains(key)) {
                    selectPluginSetting(scope, key, value, selected);
                } else if (key.startsWith(scope.getPrefix())) {
                    String name = key.substring(scope.getPrefix().length());
                    selected.put(name, parseValue(scope, key, name, value));
                } else if (!isWorkerKey(key) && isSharedKey(scope, key)) {
                    selected.putIfAbsent(key, parseValue(scope, key, key, value));
                }
            });
            if (scope != KafkaScope.TOPIC) {
                selected.putIfAbsent(
                        AttestConfig.BOOTSTRAP_SERVERS,
                        Objects.requireNonNull(settings.get(AttestConfig.BOOTSTRAP_SERVERS)));
            }
            if (selected.containsKey("sasl.login.callback.handler.class")) {
                addDefaultSaslClasses(scope, selected);
            }
            settingsByScope.put(scope, Collections.unmodifiableMap(selected));
        }
    }

    /** Throws a {@link ConfigurationException} that names the first unknown key and the nearest valid key. */
    static void requireKnownKeys(Map<String, Object> settings) {
        Set<String> keys = settings.keySet();
        List<String> kafkaKeys =
                keys.stream().filter(key -> !isWorkerKey(key)).sorted().toList();
        if (kafkaKeys.isEmpty()) {
            return;
        }
        Set<String> validKeys = listValidKeys();
        Set<String> pluginKeys = listPluginKeys(settings);
        for (String key : kafkaKeys) {
            if (!validKeys.contains(key) && !pluginKeys.contains(key)) {
                if (kafkaKeys.stream().anyMatch(PEM_LINE_PATTERN.asMatchPredicate())) {
                    throw new ConfigurationException(
                            "A configuration key is a line of PEM text: end each continued line, as of ssl.keystore.key, with a backslash");
                }
                String prefix = shortenKey(key);
                String nearest = Collections.min(
                        validKeys, Comparator.comparingInt(validKey -> computeEditDistance(prefix, validKey)));
                throw new ConfigurationException(
                        key.contains("\"") || key.contains(";")
                                ? "A configuration key has a quote or a semicolon: end each continued line, as of sasl.jaas.config, with a backslash"
                                : "Unknown configuration key " + prefix + "; the nearest valid key is " + nearest
                                        + (hasPlugin(keys)
                                                ? ". If the security plug-in defines it, list it in "
                                                        + AttestConfig.SECURITY_PLUGIN_KEYS
                                                : ""));
            }
        }
    }

    private static boolean hasPlugin(Set<String> keys) {
        return keys.stream().anyMatch(PLUGIN_KEY_PATTERN.asMatchPredicate());
    }

    /** With a security plug-in, returns the unknown keys that are declared as its own, or resemble no valid key. */
    private static Set<String> listPluginKeys(Map<String, Object> settings) {
        Set<String> keys = settings.keySet();
        if (!hasPlugin(keys)) {
            return Set.of();
        }
        List<?> declared = (List<?>) ConfigDef.parseType(
                AttestConfig.SECURITY_PLUGIN_KEYS,
                settings.getOrDefault(AttestConfig.SECURITY_PLUGIN_KEYS, ""),
                ConfigDef.Type.LIST);
        Set<String> validKeys = listValidKeys();
        return keys.stream()
                .filter(key -> !isWorkerKey(key) && !key.startsWith(KafkaScope.TOPIC.getPrefix()))
                .filter(PEM_LINE_PATTERN.asMatchPredicate().negate())
                .filter(key -> declared.contains(key) ? !validKeys.contains(key) : !mayBeMisspelt(key, validKeys))
                .collect(Collectors.toSet());
    }

    private static boolean mayBeMisspelt(String key, Set<String> validKeys) {
        return SECURITY_KEY_PATTERN.matcher(key).lookingAt()
                || validKeys.stream()
                        .anyMatch(
                                validKey -> computeEditDistance(shortenKey(key), validKey) <= MAX_MISSPELLING_DISTANCE);
    }

    private static String shortenKey(String key) {
        return key.substring(0, Math.min(key.length(), MAX_COMPARED_KEY_LENGTH));
    }

    private void selectPluginSetting(KafkaScope scope, String key, Object value, Map<String, Object> selected) {
        redacted.put(key, Password.HIDDEN);
        if (key.startsWith(scope.getPrefix())) {
            selected.put(key.substring(scope.getPrefix().length()), value);
        } else if (scope != KafkaScope.TOPIC
                && CLIENTS.stream().noneMatch(client -> key.startsWith(client.getPrefix()))) {
            selected.putIfAbsent(key, value);
        }
    }

    /** Kafka's own message quotes the token at which its parser stopped, which can be the password. */
    private static void requireValidJaas(String key, Password value) {
        try {
            JaasContext.loadClientContext(Map.of(SaslConfigs.SASL_JAAS_CONFIG, value));
        } catch (IllegalArgumentException | KafkaException e) {
            throw new ConfigurationException(
                    key + " must name one permitted login module, as in: com.example.LoginModule"
                            + " required name=\"value\"; Check its quotes and the final semicolon. Its text is not shown, because it is secret");
        }
    }

    Map<String, Object> select(KafkaScope scope) {
        return Objects.requireNonNull(settingsByScope.get(scope));
    }

    /** Returns the settings under the user's keys, with secrets as {@link Password}, which prints as hidden. */
    Map<String, Object> redact() {
        return redacted;
    }

    /** Kafka's OAuth handler comes from the application's kafka-clients, so it cannot use the relocated defaults. */
    private static void addDefaultSaslClasses(KafkaScope scope, Map<String, Object> settings) {
        scope.getDefinition().defaultValues().forEach((key, value) -> {
            if (key.startsWith("sasl.") && value instanceof Class) {
                settings.putIfAbsent(key, value);
            }
        });
    }

    private Object parseValue(KafkaScope scope, String key, String name, Object value) {
        String requiredValue = scope.getReservedKeys().get(name);
        if (requiredValue != null
                && (requiredValue.isEmpty()
                        || !requiredValue.equalsIgnoreCase(value.toString().trim()))) {
            throw new ConfigurationException(
                    key + (requiredValue.isEmpty() ? " cannot be set" : " must be " + requiredValue)
                            + ": exactly-once processing depends on it");
        }
        ConfigDef.ConfigKey definition = scope.getDefinition().configKeys().get(name);
        Object parsed = value.toString().trim();
        if (scope != KafkaScope.TOPIC && definition != null) {
            try {
                parsed = ConfigDef.parseType(key, value, definition.type);
                if (definition.validator != null) {
                    definition.validator.ensureValid(key, parsed);
                }
            } catch (ConfigException e) {
                // The message and the cause both contain the value.
                throw new ConfigurationException(
                        definition.type == ConfigDef.Type.PASSWORD
                                ? key + " must be a string"
                                : String.valueOf(e.getMessage()));
            }
        }
        if (name.equals(SaslConfigs.SASL_JAAS_CONFIG) && parsed instanceof Password jaas && usesSasl) {
            requireValidJaas(key, jaas);
        }
        redacted.put(key, parsed);
        return parsed;
    }

    private static boolean isWorkerKey(String key) {
        return AttestConfig.DEFINITION.names().contains(key) || key.startsWith(PROVIDER_PREFIX);
    }

    private static boolean isSharedKey(KafkaScope scope, String key) {
        return scope != KafkaScope.TOPIC && scope.getDefinition().names().contains(key);
    }

    private static Set<String> listValidKeys() {
        Set<String> keys = new LinkedHashSet<>(AttestConfig.DEFINITION.names());
        CLIENTS.forEach(scope -> keys.addAll(scope.getDefinition().names()));
        for (KafkaScope scope : KafkaScope.values()) {
            Stream.concat(
                            scope.getDefinition().names().stream(),
                            scope.getReservedKeys().keySet().stream().sorted())
                    .forEach(name -> keys.add(scope.getPrefix() + name));
        }
        return keys;
    }

    private static int computeEditDistance(String source, String target) {
        int[] row = IntStream.rangeClosed(0, target.length()).toArray();
        for (int i = 1; i <= source.length(); i++) {
            int diagonal = row[0];
            row[0] = i;
            for (int j = 1; j <= target.length(); j++) {
                int substitution = diagonal + (source.charAt(i - 1) == target.charAt(j - 1) ? 0 : 1);
                diagonal = row[j];
                row[j] = Math.min(substitution, Math.min(row[j], row[j - 1]) + 1);
            }
        }
        return row[target.length()];
    }
}

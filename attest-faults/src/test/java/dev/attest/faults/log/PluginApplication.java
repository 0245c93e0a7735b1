package dev.attest.faults.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.attest.Attest;
import dev.attest.api.Application;
import dev.attest.api.KeyValueSpec;
import dev.attest.api.Topic;
import dev.attest.config.AttestConfig;
import dev.attest.config.ConfigurationException;
import dev.attest.log.Topics;
import dev.attest.log.kafka.KafkaLog;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import javax.security.auth.Subject;
import javax.security.auth.callback.Callback;
import javax.security.auth.callback.CallbackHandler;
import javax.security.auth.callback.NameCallback;
import javax.security.auth.callback.PasswordCallback;
import javax.security.auth.login.AppConfigurationEntry;
import org.apache.kafka.common.config.ConfigData;
import org.apache.kafka.common.config.provider.ConfigProvider;
import org.apache.kafka.common.config.types.Password;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.security.auth.AuthenticateCallbackHandler;
import org.apache.kafka.common.security.plain.PlainLoginModule;
import org.apache.kafka.common.security.ssl.DefaultSslEngineFactory;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** An application with its own Serde and Kafka plug-ins. Each plug-in supplies a password that its settings lack. */
public final class PluginApplication {
    private static final String PASSWORD = System.getenv("TEST_PASSWORD");

    private PluginApplication() {}

    /** Connects with each properties file and prints the outcome, then runs a worker with the first. */
    public static void main(String[] files) {
        AttestConfig config = AttestConfig.load(Path.of(files[0]));
        String id = config.getApplicationId();
        for (String file : files) {
            try {
                KafkaLog.open(
                                AttestConfig.load(Path.of(file)),
                                new Topics(id, List.of(id + "-in"), List.of(id + "-out"), List.of()))
                        .close();
                System.out.println(file + ": connected");
            } catch (ConfigurationException e) {
                System.out.println(file + ": " + e.getMessage());
            }
        }
        Attest.run(createApplication(id), config);
    }

    /** Emits the concatenation of each key's values. */
    private static Application createApplication(String id) {
        var serde = Serdes.serdeFrom(new HeaderSerializer(), new HeaderDeserializer());
        var results = Topic.of(id + "-out", Serdes.String(), serde);
        var spec = KeyValueSpec.of("values", Serdes.String(), Serdes.String());
        return Application.builder()
                .addStore(spec)
                .addOutput(results)
                .addInput(Topic.of(id + "-in", Serdes.String(), serde), context -> {
                    var store = context.getKeyValueStore(spec);
                    var output = context.getOutput(results);
                    return record -> {
                        String values = Objects.toString(store.get(record.requireKey()), "") + record.getValue();
                        store.put(record.requireKey(), values);
                        output.emit(record.getKey(), values);
                    };
                })
                .build();
    }

    private static final class HeaderSerializer extends StringSerializer {
        @Override
        public byte[] serialize(String topic, Headers headers, String value) {
            headers.add("value", serialize(topic, value));
            return new byte[0];
        }
    }

    private static final class HeaderDeserializer extends StringDeserializer {
        @Override
        public String deserialize(String topic, Headers headers, byte[] data) {
            return new String(headers.lastHeader("value").value(), UTF_8);
        }
    }

    public static final class Handler implements AuthenticateCallbackHandler {
        @Override
        public void handle(Callback[] callbacks) {
            for (Callback callback : callbacks) {
                if (callback instanceof NameCallback name) {
                    name.setName("worker");
                } else if (callback instanceof PasswordCallback password) {
                    password.setPassword(PASSWORD.toCharArray());
                }
            }
        }

        @Override
        public void configure(Map<String, ?> settings, String mechanism, List<AppConfigurationEntry> entries) {}

        @Override
        public void close() {}
    }

    public static final class LoginModule extends PlainLoginModule {
        @Override
        public void initialize(Subject subject, CallbackHandler handler, Map<String, ?> state, Map<String, ?> options) {
            super.initialize(subject, handler, state, Map.of("username", "worker", "password", PASSWORD));
        }
    }

    public static final class EngineFactory extends DefaultSslEngineFactory {
        @Override
        public void configure(Map<String, ?> settings) {
            Map<String, Object> complete = new HashMap<>(settings);
            complete.put("ssl.truststore.password", new Password(PASSWORD));
            super.configure(complete);
        }
    }

    public static final class Provider implements ConfigProvider {
        @Override
        public ConfigData get(String path) {
            return new ConfigData(Map.of("password", PASSWORD));
        }

        @Override
        public ConfigData get(String path, Set<String> keys) {
            return get(path);
        }

        @Override
        public void configure(Map<String, ?> settings) {}

        @Override
        public void close() {}
    }
}

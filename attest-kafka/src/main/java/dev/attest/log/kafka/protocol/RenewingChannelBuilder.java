package dev.attest.log.kafka.protocol;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.memory.MemoryPool;
import org.apache.kafka.common.network.ChannelBuilder;
import org.apache.kafka.common.network.ChannelMetadataRegistry;
import org.apache.kafka.common.network.ConnectionMode;
import org.apache.kafka.common.network.KafkaChannel;
import org.apache.kafka.common.network.PlaintextChannelBuilder;
import org.apache.kafka.common.network.PlaintextTransportLayer;
import org.apache.kafka.common.network.SaslChannelBuilder;
import org.apache.kafka.common.network.TransportLayer;
import org.apache.kafka.common.security.JaasContext;
import org.apache.kafka.common.security.auth.SecurityProtocol;
import org.apache.kafka.common.utils.internals.LogContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Builds each new connection from the current content of the keystore and the truststore, and the current passwords. */
final class RenewingChannelBuilder implements ChannelBuilder {
    private static final Logger LOGGER = LoggerFactory.getLogger(RenewingChannelBuilder.class);
    private static final long RETRY_DELAY_MS = 2_000;

    private final AbstractConfig config;
    private final LogContext logContext;
    private final CredentialSource credentials;

    /** The newest is first. Open connections reauthenticate through the older ones. */
    private final Deque<ChannelBuilder> builders = new ArrayDeque<>();

    private List<ByteBuffer> loadedStores = List.of();
    private Map<String, Object> loadedSettings = Map.of();
    private long retryAtMs = Long.MIN_VALUE;

    RenewingChannelBuilder(AbstractConfig config, LogContext logContext) {
        this.config = config;
        this.logContext = logContext;
        credentials = CredentialSource.fromConfig(config);
        addBuilder(readStores());
    }

    @Override
    public void configure(Map<String, ?> settings) {}

    @Override
    public KafkaChannel buildChannel(
            String id, SelectionKey key, int maxReceiveBytes, MemoryPool pool, ChannelMetadataRegistry registry) {
        List<ByteBuffer> stores = readStores();
        // An application can delete a temporary keystore after the start.
        boolean isRenewed = stores.size() >= loadedStores.size()
                && !(stores.equals(loadedStores)
                        && credentials.getReloadedSettings().equals(loadedSettings));
        if (isRenewed && BrokerConnections.getNowMs() >= retryAtMs) {
            try {
                addBuilder(stores);
            } catch (RuntimeException e) {
                retryAtMs = BrokerConnections.getNowMs() + RETRY_DELAY_MS;
                LOGGER.warn("Cannot load the renewed credentials; using the previous ones: {}", e.toString());
            }
        }
        return builders.getFirst().buildChannel(id, key, maxReceiveBytes, pool, registry);
    }

    @Override
    public void close() {
        builders.forEach(ChannelBuilder::close);
    }

    private void addBuilder(List<ByteBuffer> stores) {
        Map<String, Object> settings = credentials.getReloadedSettings();
        builders.push(credentials.loadCredentials(config, this::createBuilder));
        loadedSettings = settings;
        loadedStores = stores;
    }

    /** Omits an unreadable file. */
    private List<ByteBuffer> readStores() {
        List<ByteBuffer> stores = new ArrayList<>();
        for (String key : List.of("ssl.keystore.location", "ssl.truststore.location")) {
            String path = config.getString(key);
            try {
                if (path != null) {
                    stores.add(ByteBuffer.wrap(Files.readAllBytes(Path.of(path))));
                }
            } catch (IOException e) {
                LOGGER.debug("Cannot read {}={}", key, path, e);
            }
        }
        return stores;
    }

    private ChannelBuilder createBuilder(AbstractConfig current) {
        SecurityProtocol protocol = SecurityProtocol.forName(current.getString("security.protocol"));
        if (protocol == SecurityProtocol.SSL || protocol == SecurityProtocol.SASL_SSL) {
            return ClientUtils.createChannelBuilder(current, MonotonicTime.INSTANCE, logContext);
        }
        Map<String, Object> settings = new HashMap<>(current.originals());
        settings.putAll(current.values());
        ChannelBuilder builder = protocol == SecurityProtocol.PLAINTEXT
                ? createPlaintextBuilder()
                : createSaslPlaintextBuilder(current.getString("sasl.mechanism"), settings);
        builder.configure(settings);
        return builder;
    }

    private static ChannelBuilder createPlaintextBuilder() {
        return new PlaintextChannelBuilder(null) {
            @Override
            protected PlaintextTransportLayer buildTransportLayer(SelectionKey key) {
                return new ChunkedTransportLayer(key);
            }
        };
    }

    /** The null arguments concern brokers only. */
    private ChannelBuilder createSaslPlaintextBuilder(String mechanism, Map<String, Object> settings) {
        return new SaslChannelBuilder(
                ConnectionMode.CLIENT,
                Map.of(mechanism, JaasContext.loadClientContext(settings)),
                SecurityProtocol.SASL_PLAINTEXT,
                null,
                false,
                mechanism,
                null,
                null,
                null,
                MonotonicTime.INSTANCE,
                logContext,
                null) {
            @Override
            protected TransportLayer buildTransportLayer(
                    String id, SelectionKey key, SocketChannel socket, ChannelMetadataRegistry registry) {
                return new ChunkedTransportLayer(key);
            }
        };
    }
}

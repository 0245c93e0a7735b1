package dev.attest.faults.log;

import static dev.attest.faults.log.LogFixture.createRecord;
import static dev.attest.harness.cluster.ClusterAdmin.getResult;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.faults.chaos.ProxiedCluster;
import dev.attest.harness.cluster.BrokerOptions;
import dev.attest.harness.cluster.ChildProcess;
import dev.attest.harness.proxy.ProxyRule;
import dev.attest.log.Log;
import dev.attest.log.TransactionWriter;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.TransactionDescription;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.InitProducerIdRequest;
import org.apache.kafka.common.requests.InitProducerIdResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Starts sessions near the last producer epoch, which they would otherwise reach after an hour of commits. */
class LastEpochIT {
    private static ProxiedCluster proxied;

    private KafkaFixture fixture;
    private Log log;

    @BeforeAll
    static void startCluster(@TempDir Path directory) {
        proxied = ProxiedCluster.start(directory, 1, BrokerOptions.createForTests());
    }

    @AfterAll
    static void stopCluster() {
        proxied.close();
    }

    @BeforeEach
    void openLog() {
        fixture = KafkaFixture.createWithTopics(proxied.cluster());
        log = fixture.openLog();
    }

    @AfterEach
    void closeClients() {
        fixture.close();
    }

    @Test
    void sessionEndsBeforeItsEpochsRunOut() {
        UUID sessionId = createSession(31_998);
        TransactionWriter writer = fixture.waitFor(log.openWriter(sessionId));
        fixture.waitFor(fixture.commit(writer, "1"));
        assertThat(writer.isNearLastEpoch()).isTrue();
        assertThatThrownBy(() -> fixture.waitFor(fixture.commit(writer, "2"))).hasMessageContaining("producer epochs");
        fixture.waitFor(log.fence(sessionId));
        assertThat(fixture.readThroughBarrier(log, fixture.getOutput(0))).containsExactly("1");
    }

    /** Kafka 4.2 loses the next producer ID when the coordinator restarts during the commit at epoch 32,766. */
    @Test
    void sessionsThatKafkaLeftAtTheLastEpochAreFenced() {
        List<UUID> sessionIds = IntStream.range(0, 2)
                .parallel()
                .mapToObj(index -> createSession(32_765))
                .toList();
        List<KafkaProducer<byte[], byte[]>> producers = sessionIds.stream()
                .map(id -> fixture.createProducer(fixture.topics.getTransactionalId(id)))
                .toList();
        ChildProcess broker = proxied.cluster().getBrokers().get(0);
        ProxyRule droppedMarkers = dropMessages(ProxyRule.Action.DROP_REQUEST, ApiKeys.WRITE_TXN_MARKERS);
        producers.forEach(producer -> beginTransaction(producer, "committed"));
        producers.get(0).commitTransaction();
        // This producer learns the last epoch from its repeated commit.
        ProxyRule droppedResponses = dropMessages(ProxyRule.Action.DROP_RESPONSE, ApiKeys.END_TXN);
        CompletableFuture<Void> commit = CompletableFuture.runAsync(producers.get(1)::commitTransaction);
        fixture.waitUntil(() -> describeSession(sessionIds.get(1)).state() == TransactionState.PREPARE_COMMIT);
        broker.kill();
        droppedMarkers.close();
        droppedResponses.close();
        broker.start();
        proxied.cluster().waitForBrokers();
        fixture.waitFor(commit);
        beginTransaction(producers.get(1), "open");
        assertThat(sessionIds).allMatch(id -> describeSession(id).producerEpoch() == Short.MAX_VALUE);

        sessionIds.forEach(id -> fixture.waitFor(log.fence(id)));
        assertThat(fixture.readThroughBarrier(log, fixture.getOutput(0))).containsExactly("committed", "committed");
        assertThatThrownBy(producers.get(1)::commitTransaction).hasStackTraceContaining("InvalidPidMappingException");
    }

    private static ProxyRule dropMessages(ProxyRule.Action action, ApiKeys apiKey) {
        return proxied.proxy().addRule(action, request -> request.apiKey() == apiKey);
    }

    private TransactionDescription describeSession(UUID sessionId) {
        String transactionalId = fixture.topics.getTransactionalId(sessionId);
        return getResult(proxied.cluster()
                .getAdmin()
                .describeTransactions(List.of(transactionalId))
                .description(transactionalId));
    }

    private void beginTransaction(KafkaProducer<byte[], byte[]> producer, String value) {
        producer.beginTransaction();
        assertThat(producer.send(createRecord(fixture.getOutput(0), value)))
                .succeedsWithin(Duration.ofMillis(LogFixture.TIMEOUT_MS));
    }

    /** Each initialization raises the epoch by one. */
    private UUID createSession(int epoch) {
        UUID sessionId = UUID.randomUUID();
        var request = new InitProducerIdRequest.Builder(new InitProducerIdRequestData()
                        .setTransactionalId(fixture.topics.getTransactionalId(sessionId))
                        .setTransactionTimeoutMs(60_000))
                .build((short) 5);
        var header = new RequestHeader(request.apiKey(), request.version(), "test", 0);
        byte[] requestBytes = Utils.toArray(request.serializeWithHeader(header));
        String address = proxied.cluster().getBootstrapServers();
        try (Socket socket = new Socket(Utils.getHost(address), Utils.getPort(address))) {
            socket.setSoTimeout((int) LogFixture.TIMEOUT_MS);
            var input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
            var output = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
            int currentEpoch = -1;
            while (currentEpoch < epoch) {
                output.writeInt(requestBytes.length);
                output.write(requestBytes);
                output.flush();
                ByteBuffer response = ByteBuffer.wrap(input.readNBytes(input.readInt()));
                currentEpoch = ((InitProducerIdResponse) AbstractResponse.parseResponse(response, header))
                        .data()
                        .producerEpoch();
            }
        } catch (IOException e) {
            throw new IllegalStateException(e);
        }
        return sessionId;
    }
}

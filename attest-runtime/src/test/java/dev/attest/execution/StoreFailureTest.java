package dev.attest.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.api.Application;
import dev.attest.api.KeyValueSpec;
import dev.attest.api.Processor;
import dev.attest.api.Processors;
import dev.attest.api.TaskContext;
import dev.attest.api.Topic;
import dev.attest.api.TransientException;
import dev.attest.api.WindowedSetSpec;
import dev.attest.log.Cursor;
import dev.attest.log.FetchedRecords;
import dev.attest.log.LogDescription;
import dev.attest.log.LogReader;
import dev.attest.program.Execution;
import dev.attest.program.ExecutionContext;
import dev.attest.program.FailurePolicy;
import dev.attest.program.LogQueries;
import dev.attest.program.RecordId;
import dev.attest.runtime.Clock;
import dev.attest.store.InputPosition;
import dev.attest.store.InputProgress;
import dev.attest.store.KeyValueBuffer;
import dev.attest.store.WindowedSetBuffer;
import dev.attest.store.WriteBuffer;
import dev.attest.store.error.CorruptionException;
import dev.attest.store.error.StoreException;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A failed read must never be mistaken for an absent key or for a bad record, whatever user code does with it. */
class StoreFailureTest {
    private final StoreException failure = new CorruptionException("bad block");
    private Supplier<CompletableFuture<Void>> lookups = () -> null;
    private FetchedRecords records = FetchedRecords.copyOf(List.of(new ConsumerRecord<>(
            "input",
            0,
            0,
            0,
            TimestampType.CREATE_TIME,
            1,
            1,
            new byte[1],
            new byte[1],
            new RecordHeaders(),
            Optional.empty())));
    private static final Topic<String, String> INPUT = Topic.of("input", Serdes.String(), Serdes.String());
    private static final KeyValueSpec<String, String> TABLE =
            KeyValueSpec.of("table", Serdes.String(), Serdes.String());
    private static final WindowedSetSpec<String, String> SEEN =
            WindowedSetSpec.of("seen", Serdes.String(), Serdes.String(), Duration.ofDays(1));

    @ParameterizedTest
    @CsvSource({"get,false", "get,true", "scan,false", "scan,true", "contains,false", "contains,true"})
    void failureSurfacesWhenUserCodeSwallowsOrWrapsIt(String operation, boolean isWrapped) {
        Execution execution = startExecution(task -> record -> {
            try {
                var unused = switch (operation) {
                    case "get" -> task.getKeyValueStore(TABLE).get("key");
                    case "scan" -> task.getKeyValueStore(TABLE).scan(null, null).toList();
                    default -> task.getWindowedSet(SEEN).contains("key", "id");
                };
            } catch (StoreException e) {
                if (isWrapped) {
                    throw new IOException(e);
                }
            }
        });
        assertThatThrownBy(execution::processInput).isSameAs(failure);
    }

    @Test
    void failureInPrefetchSurfaces() {
        Execution execution = startExecution(Processors.deduplicate(SEEN, record -> "id", task -> record -> {}));
        assertThatThrownBy(execution::processInput).isSameAs(failure);
    }

    @Test
    void oversizedPairIsABadRecordAndNeverReachesTheStore() {
        Execution execution =
                startExecution(Processors.deduplicate(SEEN, record -> "x".repeat(4_000), task -> record -> {}));
        assertThat(execution.processInput()).isTrue();
        assertThat(execution.drain().outputs())
                .extracting(ProducerRecord::topic)
                .containsExactly("dead-letters");
    }

    @Test
    void failedFirstRecordGivesTheInputAPosition() {
        Execution execution = startExecution(task -> record -> {
            throw new TransientException("planned");
        });
        execution.setFailurePolicy(new FailurePolicy() {
            @Override
            public boolean isPermanent(RecordId record, Throwable cause) {
                return false;
            }
        });
        assertThatThrownBy(execution::processInput).hasMessageContaining("planned");
        assertThat(execution.drain().progress().positions()).containsEntry("input", new InputPosition(0, -1));
    }

    @Test
    void retryOfABadRecordStartsNoSecondWaitForASlowDisk() {
        List<CompletableFuture<Void>> reads = new ArrayList<>();
        lookups = () -> {
            reads.add(new CompletableFuture<>());
            return reads.get(reads.size() - 1);
        };
        AtomicInteger callCount = new AtomicInteger();
        Execution execution = startExecution(task -> record -> {
            throw new IllegalArgumentException("call " + callCount.incrementAndGet());
        });
        execution.setFailurePolicy(new FailurePolicy() {
            @Override
            public boolean isPermanent(RecordId record, Throwable cause) {
                return true;
            }

            @Override
            public boolean needsRetry(RecordId record) {
                return true;
            }
        });

        for (int step = 0; step < 10; step++) {
            execution.processInput();
            reads.forEach(read -> read.complete(null));
        }

        assertThat(callCount).hasValue(2);
        assertThat(execution.drain().outputs())
                .extracting(ProducerRecord::topic)
                .containsExactly("dead-letters");
    }

    @Test
    void deadLetterOfAnUndecodedRecordSaysWhatItOmits() {
        records = FetchedRecords.createUnreadable(new TopicPartition("input", 0), 0, 0, 0, "too large");
        Execution execution = startExecution(task -> record -> {});

        execution.processInput();

        assertThat(execution.drain().outputs().iterator().next().headers().lastHeader("attest.error.omitted"))
                .isNotNull();
    }

    private Execution startExecution(Function<TaskContext, Processor<String, String>> factory) {
        Application application = Application.builder()
                .addStore(TABLE)
                .addStore(SEEN)
                .addInput(INPUT, factory)
                .setDeadLetterTopic("dead-letters")
                .build();
        Queue<Cursor.Batch> batches = new ArrayDeque<>(List.of(new Cursor.Batch(records, new InputPosition(1, 0))));
        Cursor cursor =
                createFake(Cursor.class, Map.of("poll", batches::poll, "getEndOffset", () -> 1L, "close", () -> null));
        WriteBuffer buffer = createFake(
                WriteBuffer.class,
                Map.of(
                        "getKeyValueStore", () -> createFake(KeyValueBuffer.class, Map.of()),
                        "getWindowedSet", () -> createFake(WindowedSetBuffer.class, Map.of()),
                        "startLookups", () -> (Object) lookups.get(),
                        "setExpiryTimeMs", () -> null));
        var topic = new LogDescription.Topic(new UUID(0, 0), List.of(0), 1 << 20);
        return new ApplicationProgram(application, "test")
                .startExecution(new ExecutionContext(
                        0,
                        buffer,
                        InputProgress.INITIAL,
                        createFake(
                                LogReader.class, Map.of("openCursor", () -> cursor, "openGaplessCursor", () -> cursor)),
                        new LogDescription(
                                "cluster",
                                new TreeMap<>(Map.of("input", topic, "dead-letters", topic, "test-changelog", topic))),
                        Clock.SYSTEM,
                        () -> {},
                        createFake(
                                LogQueries.class,
                                Map.of("getBrokerTimeLowerBoundMs", () -> 0L, "getPinnedPartitionCount", () -> 1))));
    }

    /** Every method without a result throws {@link #failure}. */
    private <T> T createFake(Class<T> type, Map<String, Supplier<Object>> results) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (proxy, method, arguments) -> {
                    if (type == LogQueries.class && method.isDefault()) {
                        return InvocationHandler.invokeDefault(proxy, method, arguments);
                    }
                    if (!results.containsKey(method.getName())) {
                        throw failure;
                    }
                    return results.get(method.getName()).get();
                }));
    }
}

package dev.attest.payments;

import dev.attest.api.Application;
import dev.attest.api.ApplicationBuilder;
import dev.attest.api.ByteSlice;
import dev.attest.api.CommittedState;
import dev.attest.api.InputMode;
import dev.attest.api.KeyValueSpec;
import dev.attest.api.Partitioner;
import dev.attest.api.Partitioning;
import dev.attest.api.QuerySpec;
import dev.attest.api.StartPosition;
import dev.attest.api.Topic;
import dev.attest.api.WindowedSetSpec;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.SortedMap;
import java.util.TreeMap;
import org.apache.kafka.common.serialization.Serdes;

/** The payments job: one result for each payment, which is added to its merchant's total unless its ID was seen. */
public final class Payments {
    /** The longest merchant ID and the longest payment ID, in UTF-8 bytes. */
    public static final int MAX_ID_BYTES = 256;

    /** March 1973. An earlier timestamp is absent, in seconds, or from a clock that was reset. */
    public static final long MIN_PLAUSIBLE_TIMESTAMP_MS = 100_000_000_000L;

    /** The topic of {@link ImportBatch} values. Each record's timestamp is at least the latest timestamp in its batch. */
    public static final Topic<byte[], byte[]> IMPORTS = Topic.managed("import", Serdes.ByteArray(), Serdes.ByteArray());

    static final KeyValueSpec<byte[], Total> TOTALS = KeyValueSpec.of("totals", Serdes.ByteArray(), Total.SERDE);
    /** Encoded {@link ImportedTotal}s, and the entries of {@link OpenImports} and {@link ImportLedger}. */
    static final KeyValueSpec<byte[], byte[]> IMPORTED_TOTALS =
            KeyValueSpec.of(ImportLedger.STORE_NAME, Serdes.ByteArray(), Serdes.ByteArray());

    /** A merchant's totals by currency. */
    public static final QuerySpec<String, SortedMap<String, Total>> TOTALS_QUERY =
            new QuerySpec<>("totals", Serdes.String(), TotalsSerde.INSTANCE, (state, merchant) -> {
                SortedMap<String, Total> totals = readTotals(state, merchant);
                return totals.isEmpty() ? null : totals;
            });

    private Payments() {}

    /** Describes the job with a {@linkplain Partitioner#LEARNED learned} partitioner. */
    public static Application createApplication(String inputTopic, String outputTopic, Duration window) {
        return createApplication(inputTopic, outputTopic, window, Partitioner.LEARNED);
    }

    /** Describes the job. {@code window} is how long an accepted payment ID makes later ones duplicates. */
    public static Application createApplication(
            String inputTopic, String outputTopic, Duration window, Partitioner partitioner) {
        return createApplication(inputTopic, outputTopic, window, partitioner, /* awaitsHandover= */ false);
    }

    /** If {@code awaitsHandover}, a new task reads no payment before an {@linkplain ImportBatch#addHandover import} starts it. */
    public static Application createApplication(
            String inputTopic, String outputTopic, Duration window, Partitioner partitioner, boolean awaitsHandover) {
        return createApplication(inputTopic, outputTopic, window, partitioner, awaitsHandover, InputFormats.PLAIN);
    }

    /** Describes the job for producers that also write {@code formats}. */
    public static Application createApplication(
            String inputTopic,
            String outputTopic,
            Duration window,
            Partitioner partitioner,
            boolean awaitsHandover,
            InputFormats formats) {
        return createApplication(
                inputTopic, outputTopic, window, partitioner, awaitsHandover, formats, StartPosition.OLDEST);
    }

    /** A new application begins at {@code start}. The payments of its lookback give no result and no total, but their IDs count. */
    public static Application createApplication(
            String inputTopic,
            String outputTopic,
            Duration window,
            Partitioner partitioner,
            boolean awaitsHandover,
            InputFormats formats,
            StartPosition start) {
        if (inputTopic.equals(outputTopic)) {
            throw new IllegalArgumentException("the input and the output are the same topic, " + inputTopic);
        }
        var payments = Topic.of(inputTopic, Serdes.ByteArray(), PaymentParser.SERDE);
        var results = Topic.of(outputTopic, ByteSlice.SERDE, ByteSlice.SERDE);
        var seenIds = WindowedSetSpec.of("seen-ids", Serdes.ByteArray(), Serdes.ByteArray(), window);
        ApplicationBuilder builder = Application.builder();
        formats.addSettings(builder);
        return builder.addStore(seenIds)
                .addStore(TOTALS)
                .addStore(IMPORTED_TOTALS)
                .addUncompactedOutput(results, Partitioning.SAME_AS_INPUT)
                .addInput(
                        payments,
                        awaitsHandover ? InputMode.HELD : InputMode.MERGED,
                        task -> new PaymentProcessor(
                                task,
                                formats,
                                new SeenIds(task, seenIds),
                                /* needsAllEarlierIds= */ !start.allowsDeletedRecords(),
                                partition -> new ResultOutput(
                                        task,
                                        partition,
                                        task.getOutput(results),
                                        task.getHandover(payments, partition))))
                .startAt(start.withExtension(start.lookback()))
                .addInput(
                        IMPORTS,
                        InputMode.PRIORITY,
                        task -> new ImportProcessor(
                                task, seenIds, partitioner, partition -> task.getHandover(payments, partition)))
                .checkPartitioning(partitioner, TOTALS, TotalKeys::decodeMerchant, seenIds)
                .addErasure(TOTALS, TotalKeys::decodeMerchant)
                // The entries of the ledger have keys of one byte.
                .addErasure(IMPORTED_TOTALS, key -> key.length == 1 ? null : TotalKeys.decodeMerchant(key))
                .addQuery(TOTALS_QUERY)
                .allowDryRuns()
                .build();
    }

    /** Returns the ledger of the task whose {@code state} this is. */
    public static ImportLedger readImportLedger(CommittedState state) {
        return ImportLedger.decodeValue(state.getKeyValueStore(IMPORTED_TOTALS).get(ImportLedger.getStoreKey()));
    }

    /** Returns the totals of {@code merchant} by currency. The result is empty unless {@code state} is its task's. */
    public static SortedMap<String, Total> readTotals(CommittedState state, String merchant) {
        SortedMap<String, Total> totals = new TreeMap<>();
        byte[] merchantBytes = merchant.getBytes(StandardCharsets.UTF_8);
        if (Identifiers.isValid(merchantBytes)) {
            state.getKeyValueStore(TOTALS)
                    .scanPrefix(TotalKeys.encodeKey(merchantBytes, new byte[0]))
                    .forEach(entry -> totals.put(TotalKeys.decodeCurrency(entry.getKey()), entry.getValue()));
        }
        return totals;
    }
}

package dev.attest.bench.peer.flink;

import dev.attest.bench.peer.PeerArguments;
import dev.attest.check.PartitioningModel;
import java.nio.file.Path;
import java.util.Map;
import java.util.Properties;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.java.functions.KeySelector;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.connector.base.DeliveryGuarantee;
import org.apache.flink.connector.kafka.sink.KafkaSink;
import org.apache.flink.connector.kafka.sink.TransactionNamingStrategy;
import org.apache.flink.connector.kafka.source.KafkaSource;
import org.apache.flink.runtime.state.KeyGroupRangeAssignment;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.datastream.DataStreamUtils;
import org.apache.flink.streaming.api.datastream.KeyedStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;

/**
 * Runs the payments job in one JVM, with the RocksDB backend and the exactly-once Kafka sink. It resumes from the
 * newest checkpoint. Each argument is {@code name=value}: a Flink option, {@code bootstrap.servers}, {@code state.dir},
 * or {@code payments.} followed by {@code input}, {@code output}, {@code partitions}, {@code partitioner} or {@code window.seconds}.
 */
public final class FlinkPayments {
    private FlinkPayments() {}

    public static void main(String[] arguments) throws Exception {
        Properties properties = new Properties();
        properties.putAll(PeerArguments.parse(arguments));
        Map<String, String> options = FlinkTuning.createOptions(Path.of(properties.getProperty("state.dir")));
        options.putAll(PeerArguments.parse(arguments));
        StreamExecutionEnvironment environment =
                StreamExecutionEnvironment.createLocalEnvironment(Configuration.fromMap(options));
        int partitionCount = Integer.parseInt(properties.getProperty("payments.partitions"));
        environment.setMaxParallelism(partitionCount);
        EnvelopeSchema schema = new EnvelopeSchema(properties.getProperty("payments.output"));
        DataStream<Envelope> input = environment
                .fromSource(createSource(properties, schema), WatermarkStrategy.noWatermarks(), "input")
                .uid("input");
        keyByPartition(input, partitionCount)
                .map(new PaymentFunction(
                        Long.parseLong(properties.getProperty("payments.window.seconds")),
                        properties.getProperty("payments.partitioner", PartitioningModel.LEARNED),
                        partitionCount))
                .uid("payments")
                .sinkTo(createSink(properties, schema))
                .uid("output");
        environment.execute("payments");
    }

    /** Gives each partition a key group of its own. With one subtask, no shuffle is needed. */
    private static KeyedStream<Envelope, Integer> keyByPartition(DataStream<Envelope> input, int partitionCount) {
        int[] keys = new int[partitionCount];
        for (int partition = 0; partition < partitionCount; partition++) {
            while (KeyGroupRangeAssignment.assignToKeyGroup(keys[partition], partitionCount) != partition) {
                keys[partition]++;
            }
        }
        KeySelector<Envelope, Integer> selector = envelope -> keys[envelope.partition];
        return input.getParallelism() == 1
                ? DataStreamUtils.reinterpretAsKeyedStream(input, selector, Types.INT)
                : input.keyBy(selector, Types.INT);
    }

    private static KafkaSource<Envelope> createSource(Properties properties, EnvelopeSchema schema) {
        return KafkaSource.<Envelope>builder()
                .setBootstrapServers(properties.getProperty("bootstrap.servers"))
                .setTopics(properties.getProperty("payments.input"))
                .setProperty("isolation.level", "read_committed")
                .setProperty("receive.buffer.bytes", "-1")
                .setProperty("register.consumer.metrics", "false")
                .setDeserializer(schema)
                .build();
    }

    private static KafkaSink<Envelope> createSink(Properties properties, EnvelopeSchema schema) {
        return KafkaSink.<Envelope>builder()
                .setBootstrapServers(properties.getProperty("bootstrap.servers"))
                .setDeliveryGuarantee(DeliveryGuarantee.EXACTLY_ONCE)
                .setTransactionalIdPrefix(schema.outputTopic())
                .setTransactionNamingStrategy(TransactionNamingStrategy.POOLING)
                .setProperty("transaction.timeout.ms", "900000")
                .setProperty("batch.size", String.valueOf(128 << 10))
                .setProperty("compression.type", "lz4")
                .setProperty("retry.backoff.ms", "5")
                .setProperty("send.buffer.bytes", "-1")
                .setProperty("register.producer.metrics", "false")
                .setRecordSerializer(schema)
                .build();
    }
}

package dev.attest.bench.peer.flink;

import java.util.List;
import java.util.Optional;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.connector.kafka.lineage.DefaultKafkaDatasetFacet;
import org.apache.flink.connector.kafka.lineage.DefaultKafkaDatasetIdentifier;
import org.apache.flink.connector.kafka.lineage.KafkaDatasetFacet;
import org.apache.flink.connector.kafka.lineage.KafkaDatasetFacetProvider;
import org.apache.flink.connector.kafka.sink.KafkaRecordSerializationSchema;
import org.apache.flink.connector.kafka.source.reader.deserializer.KafkaRecordDeserializationSchema;
import org.apache.flink.util.Collector;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;

/** Converts between Kafka records and envelopes. A result goes to its input's partition of {@code outputTopic}. */
record EnvelopeSchema(String outputTopic)
        implements KafkaRecordDeserializationSchema<Envelope>,
                KafkaRecordSerializationSchema<Envelope>,
                KafkaDatasetFacetProvider {
    @Override
    public void deserialize(ConsumerRecord<byte[], byte[]> record, Collector<Envelope> collector) {
        Envelope envelope = new Envelope();
        envelope.partition = record.partition();
        envelope.offset = record.offset();
        envelope.timestampMs = record.timestamp();
        envelope.key = record.key();
        envelope.value = record.value();
        collector.collect(envelope);
    }

    @Override
    public TypeInformation<Envelope> getProducedType() {
        return TypeInformation.of(Envelope.class);
    }

    @Override
    public ProducerRecord<byte[], byte[]> serialize(Envelope result, KafkaSinkContext context, Long timestampMs) {
        return new ProducerRecord<>(outputTopic, result.partition, result.timestampMs, result.key, result.value);
    }

    /** The sink's pool of transactional IDs needs to know the topic. */
    @Override
    public Optional<KafkaDatasetFacet> getKafkaDatasetFacet() {
        return Optional.of(new DefaultKafkaDatasetFacet(DefaultKafkaDatasetIdentifier.ofTopics(List.of(outputTopic))));
    }
}

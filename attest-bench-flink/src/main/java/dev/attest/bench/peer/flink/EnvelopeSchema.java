package dev.attest.bench.peer.flink;

import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.connector.kafka.sink.KafkaRecordSerializationSchema;
import org.apache.flink.connector.kafka.source.reader.deserializer.KafkaRecordDeserializationSchema;
import org.apache.flink.util.Collector;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;

/** Converts between Kafka records and envelopes. A result goes to its input's partition of {@code outputTopic}. */
record EnvelopeSchema(String outputTopic)
        implements KafkaRecordDeserializationSchema<Envelope>, KafkaRecordSerializationSchema<Envelope> {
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
}

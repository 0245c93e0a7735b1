package dev.attest.log.kafka.protocol;

/** The identity of one transaction: its end gives the producer the next epoch, or another producer ID. */
record ProducerEpoch(long producerId, short epoch) {}

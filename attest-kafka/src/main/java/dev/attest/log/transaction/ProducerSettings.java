package dev.attest.log.transaction;

/**
 * The limits of one producer.
 *
 * @param deliveryTimeoutMs the limit for each wait of a transaction
 * @param transactionTimeoutMs the time after which the coordinator aborts a transaction
 * @param maxBlockMs the limit for the initialization
 * @param rotationEpoch the producer epoch from which the session should replace the producer
 * @param maxSearchDistance the limit of the {@link dev.attest.log.OutputIndexer}
 */
public record ProducerSettings(
        String transactionalId,
        long deliveryTimeoutMs,
        long transactionTimeoutMs,
        long maxBlockMs,
        long retryBackoffMs,
        long maxRetryBackoffMs,
        int maxRequestBytes,
        int rotationEpoch,
        long maxSearchDistance) {}

package dev.attest.log.kafka;

import dev.attest.log.Futures;
import dev.attest.log.TransactionWriter;
import dev.attest.log.kafka.protocol.KafkaProducerTransport;
import dev.attest.log.kafka.protocol.ProducerLoop;
import dev.attest.log.transaction.ProducerThrottle;
import dev.attest.log.transaction.ProducerTransport;
import dev.attest.log.transaction.ProducerWriter;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** A writer with its own thread and connections. */
final class WriterThread implements Client {
    private final ProducerLoop loop;
    private final ProducerWriter writer;

    WriterThread(
            ClientSettings settings,
            String transactionalId,
            KafkaProducerTransport.Context context,
            ProducerThrottle throttle,
            Function<ProducerTransport, ProducerWriter> writerFactory,
            Consumer<Client> onClose) {
        loop = new ProducerLoop(settings.getSupervisor(), () -> onClose.accept(this));
        writer = writerFactory.apply(new KafkaProducerTransport(
                loop, () -> settings.createWriterSettings(transactionalId), throttle, context));
    }

    /** Gives the writer once it has a producer ID. */
    CompletableFuture<TransactionWriter> start() {
        Futures.createThread("commit", loop).start();
        return writer.initialize();
    }

    @Override
    public void close() {
        writer.close();
    }
}

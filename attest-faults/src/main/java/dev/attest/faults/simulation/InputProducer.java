package dev.attest.faults.simulation;

import dev.attest.faults.simulation.workload.PaymentsWorkload;
import dev.attest.faults.simulation.workload.Workload;
import dev.attest.testkit.simulation.Scheduler;
import dev.attest.testkit.simulation.SimulatedTransaction;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.ProducerRecord;

/** Appends skewed bursts of input, some in transactions that stay open for a while and some of which abort. */
final class InputProducer {
    private static final long MAX_TRANSACTION_MS = 500;

    private final Environment environment;
    private final Scheduler scheduler;
    private final Set<SimulatedTransaction> openTransactions = new HashSet<>();
    private UnaryOperator<ProducerRecord<byte[], byte[]>> router = UnaryOperator.identity();
    private long skippedTimeMs;
    private long maxGapMs;
    private long generation;
    private long lastEventTimeMs;

    InputProducer(Environment environment) {
        this.environment = environment;
        scheduler = environment.scheduler();
    }

    /** Appends bursts until {@link #stop}, with gaps of up to {@code maxGapMs}. */
    void start(long maxGapMs) {
        this.maxGapMs = maxGapMs;
        scheduleBurst(++generation);
    }

    void stop() {
        generation++;
    }

    /** Passes each new record, which has the partition of its task, through {@code value}. */
    void setRouter(UnaryOperator<ProducerRecord<byte[], byte[]>> value) {
        router = value;
    }

    /** Advances the event time of all further records by {@code durationMs}. */
    void skipEventTime(long durationMs) {
        skippedTimeMs += durationMs;
    }

    /** Returns an upper bound of the valid timestamps that were appended. */
    long getLastEventTimeMs() {
        return lastEventTimeMs;
    }

    boolean hasOpenTransaction() {
        return !openTransactions.isEmpty();
    }

    /** Appends one record to every task's input. */
    void appendToAll() {
        for (int partition = 0; partition < environment.scenario().taskCount(); partition++) {
            appendTo(partition);
        }
    }

    void appendTo(int partition) {
        environment.cluster().append(createInput(partition));
    }

    private void scheduleBurst(long burstGeneration) {
        scheduler.schedule(scheduler.getRandom().nextLong(maxGapMs), () -> {
            if (burstGeneration == generation) {
                appendBurst();
                scheduleBurst(burstGeneration);
            }
        });
    }

    private void appendImport(PaymentsWorkload payments) {
        ProducerRecord<byte[], byte[]> batch = payments.createImport(environment.drawPartition());
        if (!environment
                .cluster()
                .describeTopics(List.of(batch.topic()))
                .topics()
                .isEmpty()) {
            environment.cluster().append(batch);
            environment.recorder().note("import appended", "");
        }
    }

    private void appendBurst() {
        DamageProfile damage = environment.scenario().damage();
        if (damage != null
                && damage.hasImports()
                && environment.workload() instanceof PaymentsWorkload payments
                && scheduler.drawChance(0.3)) {
            appendImport(payments);
            return;
        }
        List<ProducerRecord<byte[], byte[]>> records = Stream.generate(
                        () -> createInput(Math.min(environment.drawPartition(), environment.drawPartition())))
                .limit(1 + scheduler.drawLogUniform(environment.scenario().maxBurstSize()))
                .toList();
        if (scheduler.drawChance(0.8)) {
            records.forEach(environment.cluster()::append);
            return;
        }
        SimulatedTransaction transaction = environment.cluster().beginTransaction();
        records.forEach(transaction::append);
        openTransactions.add(transaction);
        scheduler.schedule(scheduler.drawLogUniform(MAX_TRANSACTION_MS), () -> {
            openTransactions.remove(transaction);
            if (scheduler.drawChance(0.4)) {
                transaction.abort();
            } else {
                transaction.commit();
            }
        });
    }

    private ProducerRecord<byte[], byte[]> createInput(int partition) {
        lastEventTimeMs = Workload.START_TIME_MS
                + skippedTimeMs
                + scheduler.getMonotonicMs() * environment.scenario().eventTimeRate();
        return router.apply(environment.workload().createInput(partition, lastEventTimeMs));
    }
}

package dev.attest.faults.simulation;

import dev.attest.api.Application;
import dev.attest.api.Partitioner;
import dev.attest.api.StartPosition;
import dev.attest.faults.simulation.TotalsOracle.Payment;
import dev.attest.faults.simulation.workload.Workload;
import dev.attest.payments.InputFormats;
import dev.attest.payments.Payments;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Sends payments of three merchants to each task of a {@link ChangingJobRun}, and keeps them for the {@link TotalsOracle}. */
final class PaymentSender {
    static final String INPUT = "payments";
    static final String OUTPUT = "totals";
    static final Duration WINDOW = Duration.ofSeconds(60);

    private final ChangingJobRun run;
    private final Map<Integer, List<Payment>> payments = new HashMap<>();

    /** Far below the brokers' clock, as in a backlog. */
    long eventTimeMs = Workload.START_TIME_MS;

    PaymentSender(ChangingJobRun run) {
        this.run = run;
    }

    static Application createApplication(StartPosition start) {
        return Payments.createApplication(INPUT, OUTPUT, WINDOW, Partitioner.LEARNED, false, InputFormats.PLAIN, start);
    }

    List<Payment> getPayments(int partition) {
        return payments.computeIfAbsent(partition, absent -> new ArrayList<>());
    }

    /** Each round takes a second of event time, and {@code gapMs} of the simulation's. */
    void sendRounds(int roundCount, double repeatProbability, long gapMs) {
        SplittableRandom random = run.scheduler.getRandom();
        for (int round = 0; round < roundCount; round++) {
            eventTimeMs += 1_000;
            for (int partition = 0; partition < run.taskCount; partition++) {
                List<Payment> sent = getPayments(partition);
                long timestampMs = eventTimeMs + random.nextInt(900);
                Payment earlier =
                        sent.isEmpty() ? null : sent.get(sent.size() - 1 - random.nextInt(Math.min(80, sent.size())));
                sendPayment(
                        partition,
                        earlier != null && run.scheduler.drawChance(repeatProbability)
                                ? new Payment(earlier.merchant(), earlier.id(), 1, timestampMs)
                                : new Payment(
                                        TotalsOracle.getMerchant(partition, run.taskCount, random.nextInt(3)),
                                        "p" + sent.size(),
                                        random.nextInt(1, 1_000),
                                        timestampMs));
            }
            if (gapMs > 0) {
                run.runFor(gapMs);
            }
        }
    }

    void sendPayment(int partition, Payment payment) {
        getPayments(partition).add(payment);
        run.sendRecord(INPUT, partition, payment.timestampMs(), payment.merchant(), payment.formatValue());
    }

    /** Waits for the result of each partition's last payment. */
    void waitForResults() {
        run.waitUntil(
                "the last results",
                () -> IntStream.range(0, run.taskCount)
                        .allMatch(partition -> run.readValues(OUTPUT, partition).stream()
                                .anyMatch(result -> result.endsWith(
                                        "\"offset\":" + (getPayments(partition).size() - 1) + "}"))));
    }
}

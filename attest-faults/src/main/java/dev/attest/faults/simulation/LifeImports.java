package dev.attest.faults.simulation;

import dev.attest.api.Partitioner;
import dev.attest.faults.simulation.life.LifeJob;
import dev.attest.faults.simulation.life.PaymentsJob;
import dev.attest.faults.simulation.life.PaymentsLifeModel;
import dev.attest.faults.simulation.life.PaymentsLifeModel.Row;
import dev.attest.faults.simulation.life.SentRecord;
import dev.attest.faults.simulation.workload.Workload;
import dev.attest.migration.Importer;
import dev.attest.testkit.simulation.Scheduler;
import dev.attest.testkit.simulation.SimulatedCrash;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The imports of a {@link LifeSimulation}, and their repetition after a failover. The producers must pause for both. */
final class LifeImports {
    private static final Pattern UNVERIFIED_TOTAL =
            Pattern.compile("total of merchant (\\S+) was not applied.*in_total");

    private final Scheduler scheduler;
    private final PaymentsLifeModel model;
    private final LifeProducer producer;
    private final Set<String> merchantsWithTotal = new HashSet<>();

    /** The files that no snapshot is known to have. */
    private final List<List<Row>> recentFiles = new ArrayList<>();

    private int fileCount;

    LifeImports(Scheduler scheduler, PaymentsLifeModel model, LifeProducer producer) {
        this.scheduler = scheduler;
        this.model = model;
        this.producer = producer;
    }

    /** Imports opening balances or IDs. No ID advances stream time. */
    void importRows(LifeRegion region) {
        boolean hasTotals = scheduler.drawChance(0.5);
        List<Row> rows = new ArrayList<>();
        for (int index = hasTotals ? 0 : 1; index < producer.keys.size(); index += 2) {
            String merchant = producer.keys.get(index);
            if (!hasTotals) {
                rows.add(new Row(
                        merchant,
                        "imported-" + fileCount,
                        producer.getEventTimeMs() - LifeProducer.MAX_LATENESS_MS - scheduler.drawLogUniform(20_000),
                        0,
                        0));
                producer.addId(merchant, "imported-" + fileCount);
            } else if (scheduler.drawChance(0.6)
                    && !model.getErasedKeys().contains(merchant)
                    && merchantsWithTotal.add(merchant)) {
                rows.add(new Row(
                        merchant,
                        "",
                        0,
                        PaymentsLifeModel.MIN_OPENING_MINOR * (1 + index),
                        scheduler.drawElement(List.of(0, 1_000))));
            }
        }
        recentFiles.add(rows);
        importFile(region, rows);
    }

    void markSnapshot() {
        recentFiles.clear();
    }

    void doubtRecentImports() {
        recentFiles.forEach(rows -> rows.forEach(model::doubtImport));
    }

    /** Omits the IDs that can have expired under a former window, as their refusal would advise. */
    void repeatRecentImports(LifeRegion region) {
        long minTimestampMs = producer.getEventTimeMs() - 1_000 * PaymentsJob.FIRST_WINDOW_SECONDS;
        for (List<Row> rows : recentFiles) {
            region.environment.recorder().note("life: repeated import", rows.toString());
            importFile(
                    region,
                    rows.stream()
                            .filter(row -> row.isTotal() || row.timestampMs() > minTimestampMs)
                            .toList());
        }
    }

    private void importFile(LifeRegion region, List<Row> allRows) {
        List<Row> rows = new ArrayList<>(allRows);
        Map<String, Boolean> statements = new HashMap<>();
        while (!rows.isEmpty()) {
            try {
                runCommand(
                        region,
                        rows.stream().map(row -> formatRow(row, statements)).toList());
                rows.forEach(model::addImport);
                return;
            } catch (IllegalStateException e) {
                String refusal = String.valueOf(e.getMessage());
                Matcher unverified = UNVERIFIED_TOTAL.matcher(refusal);
                if (unverified.find() && !statements.containsKey(unverified.group(1))) {
                    statements.put(
                            unverified.group(1),
                            model.hasOpeningInResults(unverified.group(1), listInputNumbers(region)));
                    region.environment.recorder().note("life: way on: in_total", refusal);
                } else if (refusal.contains("erased merchant")
                        && rows.removeIf(row -> model.getErasedKeys().contains(row.merchant()))) {
                    region.environment.recorder().note("life: way on: rows of erased merchants removed", refusal);
                } else {
                    throw e;
                }
            }
        }
    }

    private static Set<Integer> listInputNumbers(LifeRegion region) {
        return region.listPartitions(List.of(LifeJob.INPUT)).stream()
                .flatMap(partition -> partition.readCommitted(0).stream())
                .map(SentRecord::readNumber)
                .collect(Collectors.toSet());
    }

    private static String formatRow(Row row, Map<String, Boolean> statements) {
        return "{\"merchant_id\":\"" + row.merchant() + "\","
                + (row.isTotal()
                        ? "\"currency\":\"EUR\",\"total_minor\":" + row.totalMinor() + ",\"payment_count\":"
                                + row.paymentCount()
                        : "\"payment_id\":\"" + row.id() + "\",\"timestamp_ms\":" + row.timestampMs())
                + (statements.containsKey(row.merchant()) ? ",\"in_total\":" + statements.get(row.merchant()) : "")
                + "}";
    }

    /** The first attempts can be killed. */
    private void runCommand(LifeRegion region, List<String> lines) {
        MigrationCommands.useFile("/rows-" + fileCount++ + ".jsonl", lines, (file, directory) -> {
            var request = new Importer.Request(
                    Workload.APPLICATION_ID,
                    LifeJob.INPUT,
                    List.of(file),
                    Partitioner.MURMUR2,
                    directory,
                    Duration.ofMillis(LifeRegion.TIMEOUT_MS),
                    1);
            while (true) {
                AtomicLong stepCount =
                        new AtomicLong(scheduler.drawChance(0.3) ? scheduler.drawLogUniform(300) : Long.MAX_VALUE);
                MigrationProcess process = new MigrationProcess(
                                region.getCluster(), scheduler, isWrite -> stepCount.getAndDecrement() <= 0)
                        .useDefaultGroup();
                try {
                    Importer.importFiles(process, request, new PrintWriter(Writer.nullWriter()));
                    return;
                } catch (SimulatedCrash e) {
                    region.environment.recorder().note("crash in command: import", "");
                } catch (IOException | InterruptedException e) {
                    throw new AssertionError(e);
                } finally {
                    process.kill();
                }
            }
        });
    }
}

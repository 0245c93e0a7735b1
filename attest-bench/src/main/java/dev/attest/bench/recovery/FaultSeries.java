package dev.attest.bench.recovery;

import dev.attest.bench.report.Report;
import dev.attest.bench.report.WaitPlot;
import dev.attest.bench.system.Assignment;
import dev.attest.bench.testbed.Host;
import dev.attest.bench.testbed.Testbed;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.ThreadLocalRandom;

/** The injections of one fault at one rate. Only a wrong or missing result, or the time limit, ends a series early. */
record FaultSeries(LoadedJob job, Testbed testbed, RecoveryOptions options, Report report, Fault fault, int rate) {
    private record Injection(long startMs, long endMs, long peakMs) {}

    /** Plots the injection with the median stall into {@code plotDirectory}, and returns whether all succeeded. */
    boolean runInjections(Path plotDirectory) throws IOException {
        int injectionCount = fault == Fault.SOAK ? 1 : options.injectionCount;
        int earlierTimeoutCount = job.getSettleTimeoutCount();
        Instant deadline = job.budget.startSeries();
        boolean hasFailed = false;
        List<Injection> injections = new ArrayList<>();
        Assignment assignment = job.waitUntilSettled(job.workerCount, LoadedJob.SETTLE_TIMEOUT);
        int round = 0;
        for (; round < injectionCount && Instant.now().isBefore(deadline); round++) {
            // The random part varies the fault's position in the commit and heartbeat intervals.
            Host.sleep(Duration.ofMillis(1000 + ThreadLocalRandom.current().nextInt(1000)));
            long startMs = System.currentTimeMillis();
            if (round == 0) {
                job.budget.countMeasuredSeries();
            }
            try {
                assignment =
                        new FaultInjector(job, assignment, testbed, options, this::addValue).injectFault(fault, round);
                long peakMs = job.waits.summarize(startMs - 500, startMs + 1000).maxMs();
                injections.add(new Injection(startMs, System.currentTimeMillis() + 500, peakMs));
            } catch (TimeBudget.ExhaustedException e) {
                addValue("injections ended by the time limit", 1);
            } catch (RuntimeException e) {
                hasFailed = true;
                System.err.println("injection " + round + " of " + fault + " failed: " + e);
                addValue("failed injections", 1);
                new BrokerFailure(testbed.getCluster()).restoreBrokers();
                job.restartWorkers();
                assignment = job.waitUntilSettled(job.workerCount, LoadedJob.REBUILD_TIMEOUT);
            }
            job.deleteCheckedRecords();
        }
        if (round < injectionCount) {
            addValue("injections skipped by the time limit", injectionCount - round);
        }
        if (job.getSettleTimeoutCount() > earlierTimeoutCount) {
            addValue("times not settled", job.getSettleTimeoutCount() - earlierTimeoutCount);
        }
        if (!injections.isEmpty()) {
            injections.sort(Comparator.comparingLong(Injection::peakMs));
            plotInjection(injections.get(injections.size() / 2), plotDirectory);
        }
        return !hasFailed;
    }

    private void addValue(String measure, double value) {
        report.addValue(fault + " at " + rate + "/s", job.deployment.getSystem().name(), measure, value);
    }

    private void plotInjection(Injection injection, Path directory) throws IOException {
        WaitPlot plot = new WaitPlot(
                String.format(Locale.ROOT, "Wait for a result through a %s, at %,d events/s per worker", fault, rate));
        String name = fault + "-" + rate;
        plot.readSeries(directory, name);
        plot.addSeries(
                job.deployment.getSystem().name(),
                job.waits.getSeries(100).stream()
                        .filter(summary -> summary.startMs() < injection.endMs)
                        .toList(),
                injection.startMs);
        plot.writeFiles(directory, name);
    }
}

package dev.attest.faults.simulation;

import dev.attest.faults.simulation.history.Coverage;
import dev.attest.runtime.SnapshotSettings;
import dev.attest.testkit.simulation.Scheduler;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs many seeds in parallel, or one with its trace, and reports the failures and what was reached. */
@Command(name = "simulate", description = "Runs the seeded simulation. Exits with 1 if a seed fails.")
public final class Campaign implements Callable<Integer> {
    /** What a range of seeds reached, and the failure of each seed that failed. */
    public record Result(Coverage coverage, SortedMap<Long, Throwable> failures) {}

    private static final long DEFAULT_SEED_SECONDS = 120;
    private static final int MAX_MESSAGE_LENGTH = 1_500;

    @Option(names = "--seed", description = "Replay this seed and print its events and the workers' log.")
    private @Nullable Long seed;

    @Option(names = "--first-seed", description = "The first seed of a campaign (default: ${DEFAULT-VALUE}).")
    private long firstSeed = 1;

    @Option(
            names = "--damage",
            paramLabel = "REGEX",
            description =
                    "Give every run damage of the kinds that match, such as '.*' or 'TRUNCATE_(OUTPUT|CHANGELOG)'.")
    private @Nullable String damageRegex;

    @Option(
            names = "--checkpointed",
            description = "Apply all kinds of --damage once, when every disk has every last commit.")
    private boolean isCheckpointed;

    @Option(names = "--dense", description = "Combine many kinds of --damage in nearly every incident.")
    private boolean isDense;

    @Option(names = "--until-halt", description = "End each run with --damage at its first halt, without a recovery.")
    private boolean endsAtHalt;

    @Option(
            names = "--event-time",
            description = "Run random event-time jobs, and compare them with their sequential specification.")
    private boolean runsRandomJobs;

    @Option(names = "--dsl", description = "Run random jobs of the DSL, and compare them with their sequential model.")
    private boolean runsPipelines;

    @Option(
            names = "--versions",
            description =
                    "Deploy and roll back five random versions of a DSL job for each seed, and compare the results with a model.")
    private boolean runsVersions;

    @Option(
            names = "--snapshots",
            description =
                    "Keep snapshots in a store with faults, and end with the loss of every disk. With --damage, the store has no faults, and the operator restores.")
    private boolean keepsSnapshots;

    @Option(
            names = "--life",
            description = "Run an application's whole life: deployments, erasures, imports, restores and failovers.")
    private boolean runsLives;

    @Option(names = "--seeds", description = "Stop after this many seeds.")
    private long seedCount = Long.MAX_VALUE;

    @Option(names = "--seconds", description = "Start no seed after this many seconds.")
    private long maxSeconds = Long.MAX_VALUE;

    @Option(
            names = "--seed-seconds",
            description = "Fail a seed that takes longer, and leave its thread running (default: 120 with --seconds).")
    private @Nullable Long maxSeedSeconds;

    @Option(names = "--crashes", description = "Stop after this many crashes (default: ${DEFAULT-VALUE}).")
    private long crashCount = 1_000_000;

    @Option(names = "--failures", description = "Stop after this many failed seeds (default: ${DEFAULT-VALUE}).")
    private int failureCount = 20;

    @Option(names = "--threads", description = "The number of seeds that run at once (default: all cores).")
    private int threadCount = Runtime.getRuntime().availableProcessors();

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            description = "Show this help.")
    boolean isHelpRequested;

    private final long startNs = System.nanoTime();

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new Campaign()).execute(arguments));
    }

    /** Runs the seeds from {@code firstSeed} on all cores. */
    public static Result runSeeds(long firstSeed, long seedCount) {
        Campaign campaign = new Campaign();
        campaign.firstSeed = firstSeed;
        campaign.seedCount = seedCount;
        return campaign.runAllSeeds();
    }

    /** Runs the campaign that the command line {@code arguments} describe. */
    static Result runCampaign(String... arguments) {
        return CommandLine.populateCommand(new Campaign(), arguments).runAllSeeds();
    }

    /** Like {@link #runSeeds}, with {@code --event-time}. */
    static Result runRandomJobs(long firstSeed, long seedCount) {
        return runCampaign("--event-time", "--first-seed=" + firstSeed, "--seeds=" + seedCount);
    }

    @Override
    public Integer call() {
        System.setProperty("org.slf4j.simpleLogger.logFile", "System.out");
        System.setProperty("org.slf4j.simpleLogger.defaultLogLevel", seed == null ? "off" : "info");
        if (seed != null) {
            runSimulation(seed, System.out::println);
            return 0;
        }

        Result result = runAllSeeds();
        result.coverage()
                .getCounts()
                .forEach((name, count) -> System.out.printf(Locale.ROOT, "%,15d  %s%n", count, name));
        System.out.printf(
                Locale.ROOT,
                "%,d crashes in %d s; failed seeds: %s%n",
                result.coverage().getCrashCount(),
                getElapsedSeconds(),
                result.failures().isEmpty() ? "none" : result.failures().keySet());
        return result.failures().isEmpty() ? 0 : 1;
    }

    private Coverage runSimulation(long currentSeed, @Nullable Consumer<String> trace) {
        if (runsLives) {
            return new LifeSimulation(currentSeed, trace).run();
        }
        if (keepsSnapshots && damageRegex != null) {
            Simulation simulation = new Simulation(currentSeed, createDamageSource(), trace);
            simulation
                    .getEnvironment()
                    .bucket()
                    .setSettings(process -> new SnapshotSettings(URI.create("s3://bucket/"), true, 1_500, 10_000));
            return simulation.run();
        }
        if (keepsSnapshots) {
            return new SnapshotSimulation(currentSeed, trace).run();
        }
        if (runsVersions) {
            return new JobVersionSimulation(currentSeed, trace).run();
        }
        if (runsPipelines) {
            return new PipelineSimulation(currentSeed, trace).run();
        }
        return runsRandomJobs
                ? new RandomJobSimulation(currentSeed, trace).run()
                : new Simulation(currentSeed, createDamageSource(), trace).run();
    }

    private @Nullable Function<Scheduler, DamageProfile> createDamageSource() {
        if (damageRegex == null) {
            return null;
        }
        List<Damage> kinds = Damage.selectKinds(damageRegex);
        return random -> {
            DamageProfile profile = isCheckpointed
                    ? DamageProfile.drawCheckpointed(random, kinds)
                    : DamageProfile.draw(
                            random, kinds, isDense ? DamageProfile.Density.DENSE : DamageProfile.Density.NORMAL);
            return endsAtHalt ? profile.withoutOperator() : profile;
        };
    }

    private Result runAllSeeds() {
        Result result = new Result(new Coverage(), new TreeMap<>());
        AtomicLong startedCount = new AtomicLong();
        Runnable loop = () -> {
            for (long index = startedCount.getAndIncrement();
                    index < seedCount && !isFinished(result);
                    index = startedCount.getAndIncrement()) {
                runSeed(firstSeed + index, result);
            }
        };
        Stream.generate(() -> CompletableFuture.runAsync(loop, action -> new Thread(action).start()))
                .limit(threadCount)
                .toList()
                .forEach(CompletableFuture::join);
        return result;
    }

    private long getElapsedSeconds() {
        return Duration.ofNanos(System.nanoTime() - startNs).toSeconds();
    }

    private synchronized boolean isFinished(Result result) {
        return getElapsedSeconds() >= maxSeconds
                || result.coverage().getCrashCount() >= crashCount
                || result.failures().size() >= failureCount;
    }

    private Coverage runWithTimeout(long currentSeed) {
        if (maxSeedSeconds == null && maxSeconds == Long.MAX_VALUE) {
            return runSimulation(currentSeed, null);
        }
        long timeoutSeconds = Objects.requireNonNullElse(maxSeedSeconds, DEFAULT_SEED_SECONDS);
        FutureTask<Coverage> run = new FutureTask<>(() -> runSimulation(currentSeed, null));
        Thread thread = new Thread(run, "seed-" + currentSeed);
        thread.setDaemon(true);
        thread.start();
        try {
            return run.get(timeoutSeconds, TimeUnit.SECONDS);
        } catch (TimeoutException | InterruptedException e) {
            throw new AssertionError(
                    "SeedEnds: still running after " + timeoutSeconds + " s, at "
                            + Stream.of(thread.getStackTrace())
                                    .filter(frame -> frame.getClassName().startsWith("dev.attest."))
                                    .map(frame -> frame.getFileName() + ":" + frame.getLineNumber())
                                    .toList(),
                    e);
        } catch (ExecutionException e) {
            throw e.getCause() instanceof AssertionError failure
                    ? failure
                    : new AssertionError(String.valueOf(e.getCause()), e.getCause());
        }
    }

    private void runSeed(long currentSeed, Result result) {
        try {
            Coverage coverage = runWithTimeout(currentSeed);
            synchronized (this) {
                result.coverage().addAll(coverage);
            }
        } catch (RuntimeException | AssertionError e) {
            synchronized (this) {
                result.failures().put(currentSeed, e);
            }
            String message = e instanceof AssertionError ? String.valueOf(e.getMessage()) : e.toString();
            System.out.println("FAILED seed " + currentSeed + ": "
                    + message.substring(0, Math.min(message.length(), MAX_MESSAGE_LENGTH)));
        }
    }
}

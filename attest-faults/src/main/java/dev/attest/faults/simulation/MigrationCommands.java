package dev.attest.faults.simulation;

import dev.attest.execution.HandoverState;
import dev.attest.faults.simulation.history.History;
import dev.attest.faults.simulation.workload.PaymentsWorkload;
import dev.attest.migration.Cluster;
import dev.attest.migration.Cutover;
import dev.attest.migration.CutoverRequest;
import dev.attest.migration.Importer;
import dev.attest.store.CommitPoint;
import dev.attest.testkit.simulation.Scheduler;
import dev.attest.testkit.simulation.SimulatedCrash;
import dev.attest.testkit.simulation.SimulatedPartition;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** Runs {@code attest import} and {@code attest cutover} on a payments job. Each is killed at random steps, and repeated. */
final class MigrationCommands {
    private interface Command {
        void run(Cluster cluster) throws IOException, InterruptedException;
    }

    private static final Duration TIMEOUT = Duration.ofMinutes(7);
    private static final long DAMAGED_TIMEOUT_MS = 30_000;
    private static final int MAX_KILL_COUNT = 3;
    private static final Pattern ACCEPTANCE = Pattern.compile("--accept (\\p{XDigit}+)");

    private final Simulation simulation;
    private final Environment environment;
    private final Scheduler scheduler;
    private final PaymentsWorkload payments;
    private final String applicationId;
    private final PrintWriter output;
    private final Map<String, List<String>> linesByFileName = new TreeMap<>();
    private int fileCount;
    private boolean hasOpenImport;
    private boolean isLogDamaged;

    MigrationCommands(Simulation simulation, PaymentsWorkload payments) {
        this.simulation = simulation;
        this.payments = payments;
        environment = simulation.getEnvironment();
        scheduler = environment.scheduler();
        applicationId = environment.getTopics().applicationId();
        output = new PrintWriter(Writer.nullWriter()) {
            @Override
            public void println(String line) {
                environment.recorder().note(RecoverProcess.PRINTED_LINE, line);
            }
        };
    }

    /** Imports new totals, and ends a pending cut-over. After damage, which no worker need have found yet, the import may fail. */
    void importTotals(boolean awaitsCutover, boolean isLogDamaged) {
        this.isLogDamaged = isLogDamaged;
        String name = formatFileName(fileCount++);
        List<String> lines = payments.createImportLines();
        linesByFileName.put(name, lines);
        useFile(name, lines, (file, directory) -> runCommands(file, directory, awaitsCutover));
    }

    /** Passes a file with {@code lines} and a temporary directory to {@code action}. */
    static void useFile(String name, List<String> lines, BiConsumer<Path, Path> action) {
        try {
            Path directory = Files.createTempDirectory("attest-simulation");
            // The commands write paths and file times to Kafka, so those must be the same in every run of a seed.
            try (FileSystem files =
                    FileSystems.newFileSystem(directory.resolve("files.zip"), Map.of("create", "true"))) {
                Path file = Files.write(files.getPath(name), lines);
                Files.setLastModifiedTime(file, FileTime.fromMillis(Scheduler.START_EPOCH_MS));
                action.accept(file, directory);
            } finally {
                Utils.delete(directory.toFile());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static String formatFileName(int index) {
        return "/totals-" + index + ".csv";
    }

    private Importer.Request createImportRequest(List<Path> files, Path progressDirectory) {
        return new Importer.Request(
                applicationId,
                PaymentsWorkload.INPUT_TOPIC,
                files,
                payments.getPartitioner(),
                progressDirectory,
                TIMEOUT,
                1);
    }

    private void runCommands(Path file, Path progressDirectory, boolean awaitsCutover) {
        var request = createImportRequest(List.of(file), progressDirectory);
        boolean mayStayOpen = !awaitsCutover && scheduler.drawChance(0.2);
        runCommand("import", cluster -> Importer.importFiles(cluster, request, output), mayStayOpen);
        if (awaitsCutover) {

            runCommand("cutover", createCutover(null, List.of(file), Set.of()), /* mayStayOpen= */ false);
        }
    }

    /** Closes each import that was killed after the cut-over, or whose end a task has lost. Neither has a receipt. */
    private void repeatImports() {
        linesByFileName.forEach((name, lines) -> useFile(name, lines, (file, directory) -> {
            long deadlineMs = scheduler.getMonotonicMs() + DAMAGED_TIMEOUT_MS;
            tryProcess(
                    "import",
                    cluster -> Importer.importFiles(cluster, createImportRequest(List.of(file), directory), output),
                    isWrite -> scheduler.getMonotonicMs() > deadlineMs);
        }));
    }

    /** Starts the tasks that have lost their cut-over with their state at the first retained input, and accepts each plan. */
    void repeatCutover(History history) {
        List<String> lines = new ArrayList<>(List.of("partition,next_offset"));
        environment.cluster().listPartitions().stream()
                .filter(input -> input.getName().topic().equals(PaymentsWorkload.INPUT_TOPIC))
                .forEach(input -> lines.add(input.getName().partition() + "," + findStartOffset(history, input)));
        useFile("/positions.csv", lines, this::repeatCutover);
        if (hasOpenImport) {
            repeatImports();
            useFile("/positions.csv", lines, this::repeatCutover);
        }
    }

    /** A task whose cut-over is unfinished accepts only the start that it has, which the command's refusal names. */
    private long findStartOffset(History history, SimulatedPartition input) {
        CommitPoint last = history.getLastCommit(
                input.getName().partition() % environment.scenario().taskCount());
        HandoverState handover = last == null
                ? HandoverState.HELD
                : HandoverState.fromProgress(
                        last.header().progress(),
                        history.formatName(
                                input.getName().topic(), input.getName().partition()));
        return handover.isFinal() || handover.equals(HandoverState.HELD)
                ? input.getOffsets().start()
                : handover.startOffset();
    }

    private void repeatCutover(Path positions, Path directory) {
        hasOpenImport = false;
        Set<String> acceptedHashes = new HashSet<>();
        long deadlineMs = scheduler.getMonotonicMs() + DAMAGED_TIMEOUT_MS;
        tryProcess(
                "cutover",
                cluster -> {
                    // Damage can have removed the end of an import, whose receipts then block the cut-over.
                    List<Path> files = IntStream.range(0, fileCount)
                            .mapToObj(index -> positions.resolveSibling(formatFileName(index)))
                            .toList();
                    Importer.abandonFiles(cluster, createImportRequest(files, directory), output);
                    while (true) {
                        try {
                            createCutover(positions, List.of(), acceptedHashes).run(cluster);
                            return;
                        } catch (RuntimeException e) {
                            hasOpenImport = String.valueOf(e.getMessage()).contains("run it again");
                            Matcher hash = ACCEPTANCE.matcher(String.valueOf(e.getMessage()));
                            if (!hash.find() || !acceptedHashes.add(hash.group(1))) {
                                throw e;
                            }
                        }
                    }
                },
                isWrite -> scheduler.getMonotonicMs() > deadlineMs);
    }

    private Command createCutover(@Nullable Path positions, List<Path> imports, Set<String> acceptedHashes) {
        var request = new CutoverRequest(
                applicationId, PaymentsWorkload.INPUT_TOPIC, positions, imports, true, false, Set.of(), acceptedHashes);
        return cluster -> Cutover.runCutover(cluster, request, null, Optional::empty, output);
    }

    /** While faults are injected, the command may also fail. Without them it must succeed. */
    private void runCommand(String name, Command command, boolean mayStayOpen) {
        simulation.startFaults(environment.scenario().faults());
        boolean isComplete = false;
        for (int count = scheduler.getRandom().nextInt(MAX_KILL_COUNT + 1); count > 0 && !isComplete; count--) {
            boolean countsOnlyWrites = scheduler.drawChance(0.5);
            AtomicLong stepCount = new AtomicLong(
                    countsOnlyWrites ? scheduler.getRandom().nextInt(25) : scheduler.drawLogUniform(1_000));
            long deadlineMs =
                    scheduler.getMonotonicMs() + environment.scenario().faultPeriodMs();
            isComplete = tryProcess(
                    name,
                    command,
                    isWrite -> scheduler.getMonotonicMs() > deadlineMs
                            || ((isWrite || !countsOnlyWrites) && stepCount.getAndDecrement() <= 0));
        }
        simulation.stopFaults();
        if (!isComplete && !mayStayOpen && isLogDamaged) {
            long deadlineMs = scheduler.getMonotonicMs() + DAMAGED_TIMEOUT_MS;
            tryProcess(name, command, isWrite -> scheduler.getMonotonicMs() > deadlineMs);
        } else if (!isComplete && !mayStayOpen) {
            long deadlineMs = scheduler.getMonotonicMs() + TIMEOUT.toMillis();
            try {
                if (!runProcess(name, command, isWrite -> scheduler.getMonotonicMs() > deadlineMs)) {
                    throw new IllegalStateException("it has not ended after " + TIMEOUT);
                }
            } catch (RuntimeException e) {
                environment
                        .recorder()
                        .recordViolation(
                                "RepeatedCommandSucceeds",
                                name + ": " + e + "; " + simulation.getFleet().describeWorkers(),
                                e);
            }
        }
        environment.recorder().throwIfViolated();
    }

    private boolean tryProcess(String name, Command command, Predicate<Boolean> isKilledAtStep) {
        try {
            return runProcess(name, command, isKilledAtStep);
        } catch (RuntimeException e) {
            environment.recorder().note("failure of command: " + name, e.toString());
            return false;
        }
    }

    /** Returns false if the process was killed. */
    private boolean runProcess(String name, Command command, Predicate<Boolean> isKilledAtStep) {
        environment.recorder().note("command: " + name, "");
        MigrationProcess process =
                new MigrationProcess(environment.cluster(), scheduler, isKilledAtStep).useDefaultGroup();
        try {
            command.run(process);
            return true;
        } catch (SimulatedCrash e) {
            environment.recorder().note("crash in command: " + name, "");
            return false;
        } catch (IOException | InterruptedException e) {
            throw new AssertionError(e);
        } finally {
            process.kill();
        }
    }
}

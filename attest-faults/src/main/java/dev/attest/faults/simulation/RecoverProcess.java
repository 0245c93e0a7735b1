package dev.attest.faults.simulation;

import dev.attest.control.ControlCodec;
import dev.attest.control.ControlRecord;
import dev.attest.faults.simulation.history.History;
import dev.attest.faults.simulation.history.StateDisk;
import dev.attest.log.Log;
import dev.attest.log.Topics;
import dev.attest.recovery.ChangelogSource;
import dev.attest.recovery.DamagedLog;
import dev.attest.recovery.PaymentFormats;
import dev.attest.recovery.Recovery;
import dev.attest.recovery.RecoveryEnvironment;
import dev.attest.recovery.ResultFormat;
import dev.attest.runtime.BlockingScheduling;
import dev.attest.runtime.Clock;
import dev.attest.store.StateDirectory;
import dev.attest.store.engine.StateDirectories;
import dev.attest.store.io.FileSystem;
import dev.attest.testkit.simulation.SimulatedCrash;
import dev.attest.testkit.simulation.SimulatedFileSystem;
import dev.attest.testkit.simulation.SimulatedLog;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** One run of {@code attest recover}: the production actions on the simulated log and disk. While it waits, events run. */
final class RecoverProcess implements RecoveryEnvironment {
    static final String PRINTED_LINE = "lines printed by recover";

    private static final long POLL_INTERVAL_MS = 5;

    /** The brokers' default maximum, which the command requests. {@code LargeReseedIT} checks that on Kafka. */
    private static final long TRANSACTION_TIMEOUT_MS = 900_000;

    private final Environment environment;
    private final Fleet fleet;
    private final History history;
    private final SimulatedFileSystem fileSystem;
    private final BlockingScheduling scheduling;
    private final List<SimulatedLog> logs = new ArrayList<>();
    private Map<TopicPartition, Long> publishedOffsets = Map.of();
    private long remainingPauseCount = Long.MAX_VALUE;
    private boolean isWriting;
    private long retentionMs = Long.MAX_VALUE;
    private boolean hasResultFormat = true;

    RecoverProcess(Environment environment, Fleet fleet, History history, StateDisk disk) {
        this.environment = environment;
        this.fleet = fleet;
        this.history = history;
        fileSystem = disk.device().mount();
        scheduling = new BlockingScheduling(environment.scheduler(), this::runEvents);
    }

    /** Crashes the process in a wait or a disk operation. */
    void scheduleCrash() {
        if (environment.scheduler().drawChance(0.7)) {
            remainingPauseCount = environment.scheduler().drawLogUniform(300);
        } else {
            fileSystem.crashAfter(environment.scheduler().drawLogUniform(300));
        }
    }

    /** Crashes the process in its wait number {@code pauseCount} after it has begun to write. */
    void scheduleCrash(long pauseCount) {
        remainingPauseCount = pauseCount;
    }

    void setPublishedOffsets(Map<TopicPartition, Long> offsets) {
        publishedOffsets = offsets;
    }

    /** Runs {@code action} and ends the process. Returns false if it has crashed. */
    boolean runAction(Consumer<DamagedLog> action) {
        return runCommand(Set.of(), recovery -> recovery.apply(action));
    }

    boolean runCommand(Set<String> acceptedHashes, Consumer<Recovery> command) {
        try {
            command.accept(new Recovery(this, acceptedHashes));
            return !fileSystem.isKilled();
        } catch (RuntimeException | SimulatedCrash e) {
            if (!fileSystem.isKilled()) {
                throw e;
            }
            return false;
        } finally {
            kill();
        }
    }

    private void kill() {
        fileSystem.kill();
        logs.forEach(log -> log.getConnection().kill());
    }

    private void runEvents() {
        if (fileSystem.isKilled() || (isWriting && remainingPauseCount-- <= 0)) {
            kill();
            throw new SimulatedCrash();
        }
        environment.scheduler().runFor(POLL_INTERVAL_MS);
    }

    @Override
    public String getApplicationId() {
        return environment.getTopics().applicationId();
    }

    @Override
    public Log connect() {
        SimulatedLog log = environment.cluster().connect();
        log.getConnection().setMaxLatencyMs(environment.scenario().maxLatencyMs());
        log.setAppendListener((record, offset) -> {
            if (record.topic().equals(environment.getTopics().getControl().topic())
                    && record.value() != null
                    && ControlCodec.decodeValue(record.value()) instanceof ControlRecord.Claim claim) {
                history.addOperatorSession(claim.sessionId(), offset);
                environment.cluster().setTransactionTimeoutMs(claim.sessionId(), TRANSACTION_TIMEOUT_MS);
            }
        });
        logs.add(log);
        return log;
    }

    @Override
    public ChangelogSource openChangelog() {
        return new ChangelogSource(
                connect(),
                getApplicationId(),
                this::getScheduling,
                environment.bucket().createService(null, Runnable::run));
    }

    @Override
    public Log connectForWriting(Topics topics) {
        isWriting = true;
        return connect();
    }

    @Override
    public BlockingScheduling getScheduling() {
        return scheduling;
    }

    @Override
    public Clock getClock() {
        return environment.scheduler();
    }

    @Override
    public RandomGenerator getRandom() {
        return environment.scheduler().getRandom();
    }

    @Override
    public FileSystem getFileSystem() {
        return fileSystem;
    }

    @Override
    public StateDirectory lockDirectory(Path path) {
        return StateDirectories.open(
                fileSystem, path, environment.scenario().storeOptions(), Runnable::run, getRandom());
    }

    @Override
    public void requireStoppedWorkers() {
        if (!fleet.listProcesses().isEmpty()) {
            throw new IllegalStateException("a worker is running");
        }
    }

    @Override
    public List<String> listTransactionalIds() {
        return history.listSessions().stream()
                .map(environment.getTopics()::getTransactionalId)
                .toList();
    }

    @Override
    public Map<TopicPartition, Long> readPublishedOffsets() {
        return publishedOffsets;
    }

    @Override
    public void printLine(String line) {
        environment.recorder().note(PRINTED_LINE, line);
    }

    /** Makes the command treat the payments job as a library job, whose results it cannot parse. */
    void disableResultFormat() {
        hasResultFormat = false;
    }

    @Override
    public @Nullable ResultFormat getResultFormat() {
        if (!hasResultFormat) {
            return null;
        }
        return PaymentFormats.RESULTS;
    }

    @Override
    public void useScratchDirectory(Consumer<StateDirectory> action) {
        try (StateDirectory directory = StateDirectories.open(
                StateDisk.createEmpty(0).device().mount(),
                StateDisk.DIRECTORY,
                environment.scenario().storeOptions(),
                Runnable::run,
                getRandom())) {
            action.accept(directory);
        }
    }

    void setRetentionMs(long value) {
        retentionMs = value;
    }

    @Override
    public long fetchRetentionMs(String topic) {
        return retentionMs;
    }
}

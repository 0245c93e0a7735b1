package dev.attest.testkit;

import dev.attest.log.Log;
import dev.attest.log.Topics;
import dev.attest.recovery.DamagedLog;
import dev.attest.recovery.Recovery;
import dev.attest.recovery.RecoveryEnvironment;
import dev.attest.recovery.ResultFormat;
import dev.attest.runtime.BlockingScheduling;
import dev.attest.runtime.Clock;
import dev.attest.store.StateDirectory;
import dev.attest.store.StoreOptions;
import dev.attest.store.engine.StateDirectories;
import dev.attest.store.io.FileSystem;
import dev.attest.testkit.simulation.SimulatedDisk;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Runs recovery actions on a {@link Deployment}, with {@code disk} as the local one. */
record DeploymentRecovery(Deployment deployment, SimulatedDisk disk) implements RecoveryEnvironment {
    DeploymentRecovery(Deployment deployment) {
        this(deployment, new SimulatedDisk(0));
    }

    void applyAction(Consumer<DamagedLog> action) {
        new Recovery(this, Set.of()).apply(action);
    }

    @Override
    public String getApplicationId() {
        return TestDriver.APPLICATION_ID;
    }

    @Override
    public Log connect() {
        return deployment.cluster.connect();
    }

    @Override
    public Log connectForWriting(Topics topics) {
        return connect();
    }

    @Override
    public BlockingScheduling getScheduling() {
        return new BlockingScheduling(getClock(), () -> deployment.scheduler.runFor(5));
    }

    @Override
    public Clock getClock() {
        return deployment.scheduler;
    }

    @Override
    public RandomGenerator getRandom() {
        return deployment.scheduler.getRandom();
    }

    @Override
    public Map<TopicPartition, Long> readPublishedOffsets() {
        return deployment.cluster.getGroupOffsets().entrySet().stream()
                .collect(Collectors.toMap(
                        Map.Entry::getKey, entry -> entry.getValue().offset()));
    }

    @Override
    public void printLine(String line) {}

    @Override
    public FileSystem getFileSystem() {
        return disk.mount();
    }

    @Override
    public StateDirectory lockDirectory(Path path) {
        return StateDirectories.open(getFileSystem(), path, StoreOptions.forTests(), Runnable::run, getRandom());
    }

    @Override
    public void requireStoppedWorkers() {
        if (deployment.getWorker(0) != null) {
            throw new IllegalStateException("worker 0 is running");
        }
    }

    @Override
    public List<String> listTransactionalIds() {
        return List.of();
    }

    @Override
    public @Nullable ResultFormat getResultFormat() {
        return null;
    }

    @Override
    public void useScratchDirectory(Consumer<StateDirectory> action) {
        throw new UnsupportedOperationException();
    }
}

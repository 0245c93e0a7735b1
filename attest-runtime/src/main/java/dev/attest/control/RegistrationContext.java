package dev.attest.control;

import dev.attest.runtime.Clock;
import dev.attest.store.FeatureLevel;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a worker needs to register with its application.
 *
 * @param member describes the worker
 * @param nonces returns random IDs
 * @param inputSearches starts a search over the given number of tasks
 * @param hashSearches likewise, for the inputs whose keys murmur2 has not placed
 * @param localPartitions lists the tasks of which the worker's disk has a copy
 * @param minLevel the lowest feature level at which the worker can run tasks
 * @param olderWorkerCheck returns true once no worker of an older release runs, and throws a {@link
 *     dev.attest.config.ConfigurationException} if one does. It is polled only below {@code minLevel}
 * @param snapshotSearch gives the location of a snapshot of the application from the cluster with the given ID. It is null
 *     without a snapshot store
 */
public record RegistrationContext(
        ControlRecord.Member member,
        Supplier<UUID> nonces,
        IntFunction<InputSearch> inputSearches,
        IntFunction<InputSearch> hashSearches,
        Supplier<List<Integer>> localPartitions,
        FeatureLevel minLevel,
        BooleanSupplier olderWorkerCheck,
        FirstStartOptions firstStart,
        Clock clock,
        @Nullable Function<String, CompletableFuture<Optional<String>>> snapshotSearch) {
    /** Uses {@link FirstStartOptions#DEFAULT} and the system's clock, has no snapshot store, and assumes no input's hash. */
    public RegistrationContext(
            ControlRecord.Member member,
            Supplier<UUID> nonces,
            IntFunction<InputSearch> inputSearches,
            Supplier<List<Integer>> localPartitions,
            FeatureLevel minLevel,
            BooleanSupplier olderWorkerCheck) {
        this(
                member,
                nonces,
                inputSearches,
                inputSearches,
                localPartitions,
                minLevel,
                olderWorkerCheck,
                FirstStartOptions.DEFAULT,
                Clock.SYSTEM,
                null);
    }
}

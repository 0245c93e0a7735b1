package dev.attest.control;

import java.util.List;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/**
 * What a worker needs to register with its application.
 *
 * @param member describes the worker
 * @param nonces returns random IDs
 * @param inputSearches starts a search over the given number of tasks
 * @param localPartitions lists the tasks of which the worker's disk has a copy
 */
public record RegistrationContext(
        ControlRecord.Member member,
        Supplier<UUID> nonces,
        IntFunction<InputSearch> inputSearches,
        Supplier<List<Integer>> localPartitions) {}

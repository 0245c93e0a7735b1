package dev.attest.control;

import java.util.UUID;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/**
 * What a worker needs to register with its application.
 *
 * @param member describes the worker
 * @param nonces returns random IDs
 * @param inputSearches starts a search over the given number of tasks
 */
public record RegistrationContext(
        ControlRecord.Member member, Supplier<UUID> nonces, IntFunction<InputSearch> inputSearches) {}

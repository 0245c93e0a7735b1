package dev.attest.bench.system;

import java.util.Map;
import java.util.Optional;

/**
 * Where the tasks run.
 *
 * @param owners the worker name of each partition that is running
 * @param standbys the worker name of each partition's first standby, if the system reports them
 * @param coordinator the name of the worker that places tasks, if the system reports one
 * @param isRestoring whether the system reports a task that lacks its standby, or has a copy that is catching up
 */
public record Assignment(
        Map<Integer, String> owners, Map<Integer, String> standbys, Optional<String> coordinator, boolean isRestoring) {
    public static final Assignment UNKNOWN = new Assignment(Map.of(), Map.of(), Optional.empty(), false);
}

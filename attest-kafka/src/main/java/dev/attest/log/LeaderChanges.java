package dev.attest.log;

import java.util.List;

/**
 * The result of {@link Log#findLeaderChanges}.
 *
 * @param offsets the log end offsets at which leaders were elected, in ascending order
 * @param floorEpoch the leader has no record of a later epoch up to the requested one
 */
public record LeaderChanges(int currentEpoch, List<Long> offsets, int floorEpoch) {}

package dev.attest.log;

import java.util.List;

/**
 * The result of {@link Log#findLeaderChanges}.
 *
 * @param offsets the log end offsets at which leaders were elected, in ascending order
 */
public record LeaderChanges(int currentEpoch, List<Long> offsets) {}

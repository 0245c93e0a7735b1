package dev.attest.faults.simulation.life;

import java.util.List;
import java.util.Set;

/**
 * One version of the {@link CounterJob}.
 *
 * @param countsVersion that of the store {@code counts}. Each migration doubles a count and adds 1,000
 * @param droppedNames the stores and inputs whose removal it declares
 */
public record CounterVersion(int countsVersion, boolean hasExtraStore, List<String> inputs, Set<String> droppedNames) {}

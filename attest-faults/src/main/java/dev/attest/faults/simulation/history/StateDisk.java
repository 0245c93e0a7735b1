package dev.attest.faults.simulation.history;

import dev.attest.testkit.simulation.SimulatedDisk;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * A worker's disk, with what the simulation knows about it.
 *
 * @param durableSequences for each partition, the latest commit that its store has reported as durable
 * @param damagedPartitions the partitions whose files a fault has changed since their last wipe
 * @param foreignPartitions the partitions whose files belong to another cluster
 */
public record StateDisk(
        SimulatedDisk device,
        Map<Integer, Long> durableSequences,
        Set<Integer> damagedPartitions,
        Set<Integer> foreignPartitions) {
    public static final Path DIRECTORY = Path.of("/state/app");

    public static StateDisk createEmpty(long seed) {
        return new StateDisk(new SimulatedDisk(seed), new TreeMap<>(), new TreeSet<>(), new TreeSet<>());
    }

    public StateDisk copy(long seed) {
        return new StateDisk(
                device.copy(seed),
                new TreeMap<>(durableSequences),
                new TreeSet<>(damagedPartitions),
                new TreeSet<>(foreignPartitions));
    }
}

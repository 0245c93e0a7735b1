package dev.attest.testkit.simulation;

import java.util.Map;
import java.util.random.RandomGenerator;

/** A file or a directory of a simulated disk. */
sealed interface DiskNode permits FileNode, DirectoryNode {
    /** Keeps the synced state and a random part of the rest, all of which is then durable. */
    void losePower(RandomGenerator random);

    /** Returns a deep copy. {@code copies} maps the nodes that are already copied, which can have several names. */
    DiskNode copy(Map<DiskNode, DiskNode> copies);
}

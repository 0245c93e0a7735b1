package dev.attest.testkit.simulation;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The entries of a simulated directory. A power loss keeps any subset of the changes since the last sync. */
final class DirectoryNode implements DiskNode {
    /** One atomic change: a creation has only {@code addedName}, a deletion only {@code removedName}. */
    private record Change(
            @Nullable String removedName, @Nullable String addedName, DiskNode node) {
        void applyTo(Map<String, DiskNode> target) {
            if (removedName != null) {
                target.remove(removedName);
            }
            if (addedName != null) {
                target.put(addedName, node);
            }
        }
    }

    private final SortedMap<String, DiskNode> entries = new TreeMap<>();
    private final SortedMap<String, DiskNode> durableEntries = new TreeMap<>();
    private final List<Change> unsyncedChanges = new ArrayList<>();

    SortedMap<String, DiskNode> getEntries() {
        return Collections.unmodifiableSortedMap(entries);
    }

    void change(@Nullable String removedName, @Nullable String addedName, DiskNode node) {
        Change change = new Change(removedName, addedName, node);
        change.applyTo(entries);
        unsyncedChanges.add(change);
    }

    void sync() {
        unsyncedChanges.forEach(change -> change.applyTo(durableEntries));
        unsyncedChanges.clear();
    }

    @Override
    public void losePower(RandomGenerator random) {
        double lossProbability = random.nextInt(5) / 4.0;
        unsyncedChanges.removeIf(change -> random.nextDouble() < lossProbability);
        sync();
        entries.clear();
        entries.putAll(durableEntries);
        entries.values().forEach(node -> node.losePower(random));
    }

    @Override
    public DirectoryNode copy(Map<DiskNode, DiskNode> copies) {
        DirectoryNode copy = new DirectoryNode();
        entries.forEach((name, node) -> copy.entries.put(name, copyOnce(node, copies)));
        durableEntries.forEach((name, node) -> copy.durableEntries.put(name, copyOnce(node, copies)));
        for (Change change : unsyncedChanges) {
            copy.unsyncedChanges.add(
                    new Change(change.removedName(), change.addedName(), copyOnce(change.node(), copies)));
        }
        return copy;
    }

    private static DiskNode copyOnce(DiskNode node, Map<DiskNode, DiskNode> copies) {
        DiskNode copy = copies.get(node);
        if (copy == null) {
            copy = node.copy(copies);
            copies.put(node, copy);
        }
        return copy;
    }
}

package dev.attest.snapshot;

import dev.attest.snapshot.SnapshotManifest.StoredFile;
import dev.attest.store.SnapshotCatalog.Entry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The number of a new snapshot, the objects that it may reuse, and the snapshots that it retains.
 *
 * @param named the snapshots of the last commit in this store
 * @param base the manifest of the latest one, or null if the new snapshot must share nothing with earlier ones
 * @param lengths the listing of the task's objects
 */
record UploadPlan(long number, List<Entry> named, @Nullable SnapshotManifest base, Map<String, Long> lengths) {

    static UploadPlan fetchPlan(TaskObjects objects, List<Entry> named) throws IOException {
        Map<String, Long> lengths = objects.listObjects();
        Entry latest = named.isEmpty() ? null : named.get(named.size() - 1);
        long latestNumber = latest == null ? 0 : latest.number();
        // A commit that named a listed upload can be lost, and its writer then deletes up to that number.
        long number = 1
                + lengths.keySet().stream().mapToLong(TaskObjects::parseNumber).reduce(latestNumber, Math::max);
        // Its writer can also have retired the named snapshots, once it has confirmed a later one.
        boolean hasLostCommit = lengths.keySet().stream()
                .anyMatch(name -> ObjectKind.CONFIRMED.matches(name) && TaskObjects.parseNumber(name) > latestNumber);
        try {
            return new UploadPlan(
                    number, named, latest == null || hasLostCommit ? null : objects.readManifest(latest), lengths);
        } catch (SnapshotDamageException e) {
            return new UploadPlan(number, named, null, lengths);
        }
    }

    /** Returns the listed files of the named snapshots, newest first. Even a snapshot whose commit is lost has retained those. */
    Stream<StoredFile> streamReusableFiles() {
        return base == null
                ? Stream.empty()
                : base.inventory().stream()
                        .filter(file ->
                                file.lastNumber() >= named.get(0).number() && TaskObjects.isListed(file, lengths))
                        .sorted((first, second) -> Long.compare(second.lastNumber(), first.lastNumber()));
    }

    /** Returns the latest named snapshot, unless it lacks a file or has one of {@code damagedNames}. */
    Stream<Entry> streamIntactBase(List<String> damagedNames) {
        boolean isIntact = base != null
                && base.listFiles().stream()
                        .allMatch(file -> TaskObjects.isListed(file, lengths) && !damagedNames.contains(file.name()));
        return isIntact ? Stream.of(named.get(named.size() - 1)) : Stream.empty();
    }

    /** Retires each snapshot whose second successor was taken at or before {@code retiredTimeMs}, and so never the last two. */
    SnapshotManifest createManifest(
            String prefix,
            UUID writerId,
            int taskCount,
            List<UUID> replacedChangelogs,
            byte[] checkpoint,
            List<StoredFile> files,
            SortedMap<String, RecordTail> tails,
            List<String> managedInputs,
            long retiredTimeMs) {
        if (base == null) {
            boolean hasUnknownSnapshots =
                    !named.isEmpty() || lengths.keySet().stream().anyMatch(ObjectKind.CONFIRMED::matches);
            return new SnapshotManifest(
                    prefix,
                    number,
                    writerId,
                    taskCount,
                    checkpoint,
                    files,
                    List.of(),
                    hasUnknownSnapshots ? number : 0,
                    replacedChangelogs,
                    tails,
                    managedInputs);
        }
        List<Entry> earlier = new ArrayList<>(base.earlier());
        earlier.add(named.get(named.size() - 1));
        int retiredCount = Math.max(0, earlier.size() - 2);
        while (retiredCount > 0 && earlier.get(retiredCount + 1).timeMs() > retiredTimeMs) {
            retiredCount--;
        }
        SortedMap<String, RecordTail> inheritedTails = new TreeMap<>(tails);
        base.tails()
                .forEach((name, earlierTail) ->
                        inheritedTails.computeIfPresent(name, (key, tail) -> tail.inheritExpired(earlierTail)));
        long firstNumber = earlier.get(retiredCount).number();
        Map<String, StoredFile> inventory = new LinkedHashMap<>();
        Stream.concat(base.inventory().stream().filter(file -> file.lastNumber() >= firstNumber), files.stream())
                .forEach(file -> inventory.put(file.name(), file));
        return new SnapshotManifest(
                prefix,
                number,
                writerId,
                taskCount,
                checkpoint,
                List.copyOf(inventory.values()),
                List.copyOf(earlier.subList(retiredCount, earlier.size())),
                firstNumber > base.firstKnownNumber() ? 0 : base.firstKnownNumber(),
                replacedChangelogs,
                inheritedTails,
                managedInputs);
    }
}

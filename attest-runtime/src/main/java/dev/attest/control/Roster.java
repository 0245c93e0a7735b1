package dev.attest.control;

import dev.attest.control.ControlRecord.Member;
import dev.attest.store.FeatureLevel;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/**
 * The workers of an application, present or absent. One thread applies records; any thread reads.
 *
 * <p>A worker of format version 1 writes no member record. It is <i>unregistered</i> from the first claim or placement
 * that names it until another worker writes that record for it.
 */
public final class Roster {
    private final Map<WorkerId, Member> members = new ConcurrentSkipListMap<>(
            Comparator.comparing(WorkerId::directoryId).thenComparing(WorkerId::processId));
    private final Map<UUID, WorkerId> unregistered = new ConcurrentSkipListMap<>();
    private final Map<Definition, Integer> memberCounts = new LinkedHashMap<>();
    private volatile List<Definition> definitions = List.of();

    public List<Member> listMembers() {
        return List.copyOf(members.values());
    }

    public int getMemberCount() {
        return members.size();
    }

    @Nullable
    Member findMember(WorkerId worker) {
        return members.get(worker);
    }

    boolean isRegistered(WorkerId worker) {
        return members.containsKey(worker);
    }

    /** Returns the distinct definitions of the members. */
    public List<Definition> listDefinitions() {
        return definitions;
    }

    /** An absent worker counts, because it may only be paused. */
    boolean mayVersion1WorkerRun(FeatureLevel level) {
        return level == FeatureLevel.LEVEL_1 && members.values().stream().anyMatch(Member::isVersion1);
    }

    /** Returns whether a worker, present or absent, does not agree to {@code level}. */
    public boolean hasWorkerBelow(FeatureLevel level) {
        return !unregistered.isEmpty()
                || members.values().stream().anyMatch(member -> member.maxLevel() < level.getNumber());
    }

    List<WorkerId> listUnregistered() {
        return List.copyOf(unregistered.values());
    }

    /** Applies a member record, or its tombstone if {@code member} is null. */
    void setMember(WorkerId worker, @Nullable Member member) {
        unregistered.remove(worker.directoryId());
        countDefinition(members.get(worker), -1);
        countDefinition(member, 1);
        members.compute(worker, (key, previous) -> member);
        definitions = List.copyOf(memberCounts.keySet());
    }

    private void countDefinition(@Nullable Member member, int change) {
        if (member != null && member.definition() != null) {
            memberCounts.merge(member.definition(), change, Integer::sum);
            memberCounts.remove(member.definition(), 0);
        }
    }

    /** An unregistered owner in a known directory shows a rollback to format version 1. */
    void observeOwner(WorkerId worker) {
        if (!isRegistered(worker)) {
            unregistered.put(worker.directoryId(), worker);
        }
    }

    /** A placement can still name a standby's previous process, so only an unknown directory counts. */
    void observeStandby(WorkerId worker) {
        if (!isRegistered(worker)
                && !unregistered.containsKey(worker.directoryId())
                && members.keySet().stream().noneMatch(worker::hasSameDirectory)) {
            unregistered.put(worker.directoryId(), worker);
        }
    }
}

package dev.attest.control;

import dev.attest.control.ControlRecord.Member;
import dev.attest.store.FeatureLevel;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/** The workers of an application, present or absent. One thread applies records; any thread reads. */
public final class Roster {
    private final Map<WorkerId, Member> members = new ConcurrentSkipListMap<>(
            Comparator.comparing(WorkerId::directoryId).thenComparing(WorkerId::processId));
    private final Map<Definition, Integer> memberCounts = new LinkedHashMap<>();
    private volatile List<Definition> definitions = List.of();

    public List<Member> listMembers() {
        return List.copyOf(members.values());
    }

    public int getMemberCount() {
        return members.size();
    }

    public @Nullable Member findMember(WorkerId worker) {
        return members.get(worker);
    }

    /** A worker of 0.1.0 has no member record. */
    public boolean supportsLevel(WorkerId worker, FeatureLevel level) {
        Member member = members.get(worker);
        return member != null && member.maxLevel() >= level.getNumber();
    }

    boolean isRegistered(WorkerId worker) {
        return members.containsKey(worker);
    }

    /** Returns the distinct definitions of the members. */
    public List<Definition> listDefinitions() {
        return definitions;
    }

    /** Returns whether a worker, present or absent, does not agree to {@code level}. */
    public boolean hasWorkerBelow(FeatureLevel level) {
        return members.values().stream().anyMatch(member -> member.maxLevel() < level.getNumber());
    }

    /** Applies a member record, or its tombstone if {@code member} is null. */
    void setMember(WorkerId worker, @Nullable Member member) {
        countDefinition(members.get(worker), -1);
        countDefinition(member, 1);
        members.compute(worker, (key, previous) -> member);
        definitions = List.copyOf(memberCounts.keySet());
    }

    private void countDefinition(@Nullable Member member, int change) {
        if (member != null) {
            memberCounts.merge(member.definition(), change, Integer::sum);
            memberCounts.remove(member.definition(), 0);
        }
    }
}

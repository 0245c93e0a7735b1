package dev.attest.control;

import dev.attest.control.ControlRecord.Member;
import dev.attest.runtime.Scheduling;
import dev.attest.store.FeatureLevel;
import java.util.List;

/** Keeps this worker's member record on the control topic, and adds one for each worker of format version 1. */
final class MemberRegistration {
    private final Member member;
    private final ControlView control;
    private final Reconciler reconciler;
    private boolean hasRemovedPredecessors;

    MemberRegistration(Member member, ControlWriter writer, ControlView control, Scheduling scheduling) {
        this.member = member;
        this.control = control;
        reconciler = new Reconciler(writer, control, scheduling);
    }

    /** Returns whether the view has this worker's record. */
    boolean poll() {
        Roster roster = control.getRoster();
        Member current = roster.findMember(member.worker());
        boolean isRegistered = current != null && !current.isVersion1();
        if (!reconciler.pollReady()) {
            return isRegistered;
        }
        List<WorkerId> unregistered =
                control.getFeatureLevel() == FeatureLevel.LEVEL_1 ? roster.listUnregistered() : List.of();
        if (!unregistered.isEmpty()) {
            unregistered.forEach(worker -> reconciler.append(Member.createVersion1(worker)));
        } else if (!isRegistered) {
            reconciler.append(member);
        } else if (!hasRemovedPredecessors) {
            // Once only: a process on a copy of this state directory writes its record again.
            hasRemovedPredecessors = true;
            roster.listMembers().stream()
                    .filter(other -> other.worker().hasSameDirectory(member.worker()) && !other.equals(current))
                    .forEach(reconciler::appendTombstone);
        }
        return isRegistered;
    }
}

package dev.attest.control;

import dev.attest.control.ControlRecord.Member;
import dev.attest.runtime.Scheduling;

/** Keeps this worker's member record on the control topic. */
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
        boolean isRegistered = current != null;
        if (!reconciler.pollReady()) {
            return isRegistered;
        }
        if (!isRegistered) {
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

    /** Removes this worker's record, and returns whether the view lacks it. */
    boolean pollWithdrawal() {
        boolean isRegistered = control.getRoster().isRegistered(member.worker());
        if (isRegistered && reconciler.pollReady()) {
            reconciler.appendTombstone(member);
        }
        return !isRegistered;
    }
}

package dev.attest.migration;

import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The consumer group and the producers of the system that a cut-over replaces. */
public interface OldSystem {
    /** The {@code group.instance.id} of the member that fences a group. */
    String FENCE_MEMBER = "attest-fence";

    String getGroupId();

    /** Tells the operator, while the old system still runs, if its producers cannot be fenced. */
    void reportFenceGap(String outputTopic);

    /**
     * Fences the group if it has no old member, and returns its final offsets by partition. Returns nothing while it has such
     * a member, or while an open transaction can commit offsets.
     *
     * @param outputTopic the topic whose old producers are fenced too, or null to fence none
     * @param isKnownStopped whether the fence of the producers may be incomplete
     */
    Optional<Map<Integer, Long>> pollFinalOffsets(@Nullable String outputTopic, boolean isKnownStopped);
}

package dev.attest.control;

import dev.attest.control.ControlRecord.RecordDecision;
import dev.attest.program.RecordId;
import dev.attest.store.InputProgress;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The last skip or dead-letter decision that a task is done with. It commits with the task's progress, so the decision
 * applies again only if that commit is lost.
 *
 * @param controlOffset the decision's offset in the control topic
 * @param isRemoved false if the task passed the record without applying the decision
 */
public record UsedDecision(long controlOffset, RecordId record, UUID topicId, boolean isRemoved) {
    public static final String ATTRIBUTE_NAME = "used-decision";
    private static final String VERSION = "1";

    public static UsedDecision create(Logged<RecordDecision> decision, boolean isRemoved) {
        return new UsedDecision(
                decision.offset(), decision.value().record(), decision.value().topicId(), isRemoved);
    }

    public static @Nullable UsedDecision findInProgress(InputProgress progress, int partition) {
        String[] fields = progress.attributes().getOrDefault(ATTRIBUTE_NAME, "").split(";", 6);
        return fields[0].equals(VERSION)
                ? new UsedDecision(
                        Long.parseLong(fields[1]),
                        new RecordId(fields[5], partition, Long.parseLong(fields[4])),
                        UUID.fromString(fields[3]),
                        Boolean.parseBoolean(fields[2]))
                : null;
    }

    public boolean matchesDecision(Logged<RecordDecision> decision) {
        return equals(create(decision, isRemoved));
    }

    public String formatAttribute() {
        return VERSION + ";" + controlOffset + ";" + isRemoved + ";" + topicId + ";" + record.position() + ";"
                + record.source();
    }
}

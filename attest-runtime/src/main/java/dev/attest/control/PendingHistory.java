package dev.attest.control;

import dev.attest.store.CommitField;
import dev.attest.store.CommitHeader;
import dev.attest.store.InputProgress;
import org.jspecify.annotations.Nullable;

/**
 * The definitions and start positions that have followed a state which an operator commits. Until a worker's commit has applied
 * them, only the control topic would have them.
 *
 * @param history an encoded {@link DefinitionHistory}
 */
@SuppressWarnings("ArrayRecordComponent") // It is never compared.
public record PendingHistory(byte[] history) {
    private static final CommitField<PendingHistory> FIELD = new CommitField<>(41, PendingHistory.class);

    /** Returns {@code progress}, which is derived from {@code source}, with the history of {@code control} if that is longer. */
    public static InputProgress saveField(InputProgress progress, CommitHeader source, ControlView control) {
        int definitionCount = ControlAttributes.countDefinitions(source);
        DefinitionHistory history = control.getAgreement() == null ? null : DefinitionHistory.fromControl(control);
        return definitionCount > 0 && history != null && history.getLength() > definitionCount
                ? progress.withField(FIELD, new PendingHistory(history.encode()))
                : progress;
    }

    static InputProgress removeField(InputProgress progress) {
        return progress.fields().findField(FIELD.tag()) == null
                ? progress
                : progress.withFields(progress.fields().withoutField(FIELD.tag()));
    }

    public static @Nullable DefinitionHistory findHistory(CommitHeader commit) {
        PendingHistory pending = commit.progress().findField(FIELD);
        return pending == null ? null : DefinitionHistory.decode(pending.history);
    }
}

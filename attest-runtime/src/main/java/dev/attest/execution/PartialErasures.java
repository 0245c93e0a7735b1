package dev.attest.execution;

import dev.attest.program.Erasure;
import dev.attest.store.CommitField;
import dev.attest.store.InputProgress;
import java.util.List;

/** The erasures of which a commit has only some deletions. Nothing may read that state before they end. It needs feature level 5. */
public record PartialErasures(List<Erasure> entries) {
    private static final CommitField<PartialErasures> FIELD = new CommitField<>(31, PartialErasures.class);

    public static boolean isPending(InputProgress progress) {
        return progress.fields().findField(FIELD.tag()) != null;
    }

    static List<Erasure> listEntries(InputProgress progress) {
        PartialErasures erasures = progress.findField(FIELD);
        return erasures == null ? List.of() : erasures.entries;
    }

    InputProgress saveField(InputProgress progress) {
        if (!entries.isEmpty()) {
            return progress.withField(FIELD, this);
        }
        return isPending(progress) ? progress.withFields(progress.fields().withoutField(FIELD.tag())) : progress;
    }
}

package dev.attest.program;

import dev.attest.log.PublishedOffset;
import dev.attest.store.InputProgress;
import org.jspecify.annotations.Nullable;

/** The value that a task commits, and publishes with its group offsets, while its declared tables run at depth 0. */
public final class TableDepthFlag {
    public static final String ATTRIBUTE_NAME = "stage-tables";

    private static final String METADATA_MARKER = StageOffsets.METADATA_SEPARATOR + "t=";

    private TableDepthFlag() {}

    /** Returns null if the metadata of {@code published} has no flag. */
    public static @Nullable String parseMetadata(PublishedOffset published) {
        int index = published.metadata().indexOf(METADATA_MARKER);
        return index < 0
                ? null
                : published
                        .metadata()
                        .substring(index + METADATA_MARKER.length())
                        .split(StageOffsets.METADATA_SEPARATOR, 2)[0];
    }

    static String formatMetadataSuffix(InputProgress progress) {
        String value = progress.attributes().get(ATTRIBUTE_NAME);
        return value == null ? "" : METADATA_MARKER + value;
    }
}

package dev.attest.faults.simulation;

import dev.attest.control.WireReader;
import dev.attest.store.CommitHeader;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What 0.3.0 reads, and so all that may be written at feature level 3. Each method returns why it refuses a record, or null. */
final class Level3Formats {
    private static final int MAX_CONTROL_VERSION = 2;

    /** It skips the unknown control records from this type on. */
    private static final int FIRST_OPTIONAL_TYPE = 32;

    private static final Set<Integer> REQUIRED_TYPES = Set.of(1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 16);

    private Level3Formats() {}

    static @Nullable String checkCommit(CommitHeader commit) {
        return commit.progress().fields().isEmpty() ? null : "commit " + commit.sequence() + " has typed fields";
    }

    static @Nullable String checkControlRecord(byte[] value) {
        if (value[0] > MAX_CONTROL_VERSION) {
            return "a control record has format version " + value[0];
        }
        int type = new WireReader("control record", value, MAX_CONTROL_VERSION).readCount();
        return type >= FIRST_OPTIONAL_TYPE || REQUIRED_TYPES.contains(type)
                ? null
                : "a control record has type " + type;
    }
}

package dev.attest.recovery;

import dev.attest.control.ControlRecord;
import dev.attest.control.FirstStartCheck;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The topic IDs that a repin has replaced, kept at the end of its halts' reasons. A disk in format version 1 names only
 * its changelog's ID, so they tell a later reseed which inputs its positions belong to. Without them it trusts none.
 */
final class FormerTopicIds {
    private static final String PREFIX = ". Former topic IDs: ";
    private static final Pattern ENTRY = Pattern.compile("([\\w.-]+)=([0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12})");

    private FormerTopicIds() {}

    static String appendIds(String reason, Map<String, UUID> ids) {
        return reason + PREFIX + ids;
    }

    /** Returns the IDs by topic name, unless {@code halt} is null or not a repin's. After a lost control topic, none is known. */
    static Optional<Map<String, UUID>> parseIds(ControlRecord.@Nullable Halt halt) {
        if (halt != null && halt.reason().startsWith(FirstStartCheck.HALT_REASON)) {
            return Optional.of(Map.of());
        }
        if (halt == null || !halt.reason().contains(PREFIX)) {
            return Optional.empty();
        }
        Map<String, UUID> ids = new TreeMap<>();
        ENTRY.matcher(halt.reason().substring(halt.reason().lastIndexOf(PREFIX)))
                .results()
                .forEach(entry -> ids.put(entry.group(1), UUID.fromString(entry.group(2))));
        return Optional.of(ids);
    }
}

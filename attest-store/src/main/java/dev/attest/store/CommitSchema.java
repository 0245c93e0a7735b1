package dev.attest.store;

import dev.attest.store.io.TaggedFields;
import java.util.List;
import java.util.SortedMap;
import java.util.UUID;

/**
 * The names and settings that rarely change from one commit to the next. In format version 2 only some records carry
 * them; the others refer to them by {@code fingerprint}.
 *
 * @param topics the inputs that have a position, in ascending order
 * @param stores the stores that have a section, in the order of the sections
 */
public record CommitSchema(
        int fingerprint,
        List<String> topics,
        SortedMap<String, UUID> topicIds,
        SortedMap<String, String> attributes,
        TaggedFields fields,
        List<StoreDefinition> stores) {}

package dev.attest.migration;

import dev.attest.program.Erasure;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The merchants that were erased before a backup, whose opening balances the restored application must refuse. They are ledger
 * properties and no tombstones, which would delete the totals that the backup has of their later payments.
 */
final class ErasedMerchants {
    static final ErasedMerchants NONE = new ErasedMerchants(Map.of());

    private static final String PREFIX = "erased/";
    private static final Pattern ENTRY = Pattern.compile("[0-9a-f]{64}:\\S+");

    /** The application ID of each {@linkplain Erasure#hashSubject hash}, by {@link #PREFIX} and that hash. */
    private final SortedMap<String, String> properties = new TreeMap<>();

    private final Set<String> applicationIds;

    /** Ignores the other entries of {@code ledgerProperties}. */
    ErasedMerchants(Map<String, String> ledgerProperties) {
        properties.putAll(ledgerProperties);
        properties.keySet().removeIf(name -> !name.startsWith(PREFIX));
        applicationIds = Set.copyOf(properties.values());
    }

    /** Throws {@link IllegalArgumentException} unless {@code text} is a result of {@link #encodeText}. */
    static ErasedMerchants decodeText(String text) {
        Map<String, String> decoded = new TreeMap<>();
        for (String entry : text.isEmpty() ? new String[0] : text.split(" ", -1)) {
            if (!ENTRY.matcher(entry).matches()) {
                throw new IllegalArgumentException(
                        "an erased merchant is \"" + entry + "\"; expected a SHA-256, a colon and an application ID");
            }
            String[] parts = entry.split(":", 2);
            decoded.put(PREFIX + parts[0], parts[1]);
        }
        return new ErasedMerchants(decoded);
    }

    String encodeText() {
        return properties.entrySet().stream()
                .map(entry -> entry.getKey().substring(PREFIX.length()) + ":" + entry.getValue())
                .collect(Collectors.joining(" "));
    }

    /** Returns these merchants and those of {@code tombstones}, which application {@code applicationId} has. */
    ErasedMerchants withTombstones(String applicationId, Collection<Erasure> tombstones) {
        Map<String, String> merged = new TreeMap<>(properties);
        tombstones.forEach(tombstone -> merged.put(
                PREFIX + tombstone.subjectHash(), tombstone.applicationId().orElse(applicationId)));
        return new ErasedMerchants(merged);
    }

    Map<String, String> getProperties() {
        return properties;
    }

    boolean hasMerchant(byte[] merchant) {
        return applicationIds.stream()
                .anyMatch(id -> properties.containsKey(PREFIX + Erasure.hashSubject(id, merchant)));
    }
}

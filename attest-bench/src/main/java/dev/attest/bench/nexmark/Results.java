package dev.attest.bench.nexmark;

import dev.attest.bench.jobs.ResultDigest;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The digest of all results of a query or, if it {@linkplain Query#hasUpdates has updates}, of each key's last one. */
final class Results {
    private final ResultDigest digest = new ResultDigest();
    private final @Nullable Map<String, String> lastValues;

    Results(Query query) {
        lastValues = query.hasUpdates() ? new HashMap<>() : null;
    }

    /** A null {@code value} deletes the key. */
    void addResult(String key, @Nullable String value) {
        String previous = null;
        if (lastValues != null) {
            previous = value == null ? lastValues.remove(key) : lastValues.put(key, value);
        }
        if (previous != null) {
            digest.removeResult(key, previous);
        }
        if (value != null) {
            digest.addResult(key, value);
        }
    }

    ResultDigest getDigest() {
        return digest;
    }
}

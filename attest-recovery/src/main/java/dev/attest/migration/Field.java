package dev.attest.migration;

import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The fields of an import file. Their names in the file are in lower case. */
enum Field {
    MERCHANT_ID,
    PAYMENT_ID,
    TIMESTAMP_MS,
    TIMESTAMP,
    CURRENCY,
    TOTAL_MINOR,
    PAYMENT_COUNT,
    IN_TOTAL,
    OPENING_TOTAL_MINOR,
    OPENING_PAYMENT_COUNT,
    PARTITION,
    PARTITION_COUNT,
    EXPORT_VERSION;

    private static final Map<String, Field> BY_NAME =
            Stream.of(values()).collect(Collectors.toMap(Field::toString, field -> field));

    /** Returns null for an unknown name. Letter case, surrounding spaces and a space for an underscore do not matter. */
    static @Nullable Field findByName(String name) {
        Field field = BY_NAME.get(name);
        return field != null
                ? field
                : BY_NAME.get(name.strip().toLowerCase(Locale.ROOT).replace(' ', '_'));
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}

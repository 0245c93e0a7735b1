package dev.attest.payments;

import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What imports have contributed to one total: the payments of each task of a backup, and one opening balance.
 *
 * @param importedOpening the balance that was imported into this application, which replaces that of a backup
 */
record ImportedTotal(@Nullable Total importedOpening, List<RestoredTotal> restoredTotals) {
    private static final byte FORMAT_VERSION = 1;

    ImportedTotal withOpening(Total opening) {
        return new ImportedTotal(opening, restoredTotals);
    }

    ImportedTotal withRestoredTotal(RestoredTotal restored) {
        return restoredTotals.contains(restored)
                ? this
                : new ImportedTotal(
                        importedOpening,
                        Stream.concat(restoredTotals.stream(), Stream.of(restored))
                                .toList());
    }

    @Nullable
    Total findOpening() {
        return importedOpening != null
                ? importedOpening
                : streamRestoredOpenings().findFirst().orElse(null);
    }

    /** Returns this with {@code opening} as the balance of its one restored total, if that is unknown. */
    ImportedTotal withStatedOpening(Total opening) {
        return importedOpening != null || restoredTotals.size() != 1 || isOpeningKnown()
                ? this
                : new ImportedTotal(
                        null,
                        List.of(new RestoredTotal(
                                restoredTotals.get(0).sourcePartition(),
                                restoredTotals.get(0).total(),
                                opening,
                                /* isOpeningKnown= */ true)));
    }

    boolean isOpeningKnown() {
        return restoredTotals.stream().allMatch(RestoredTotal::isOpeningKnown);
    }

    /** Returns why the parts have no exact sum, and the remedy, or null. */
    @Nullable
    String findAmbiguity() {
        if (restoredTotals.isEmpty()) {
            return null;
        }
        if (restoredTotals.stream()
                        .map(RestoredTotal::sourcePartition)
                        .distinct()
                        .count()
                < restoredTotals.size()) {
            return "it was already restored from another backup. Restore one backup into a new application";
        }
        long unknownCount =
                restoredTotals.stream().filter(part -> !part.isOpeningKnown()).count();
        if (unknownCount > 1) {
            return "two tasks of a backup of export version 1 have it, and can share an opening balance. Export the"
                    + " application again with this release, or restore the backup into a new application with its partition count";
        }
        if (unknownCount == 1 && findOpening() != null) {
            return "a backup of export version 1 does not state the opening balance that an imported total replaces."
                    + " Send a correction as a payment, or restore a backup that this release has written."
                    + " That omits it too if a failover has left it in doubt. If the backup's total includes this"
                    + " balance, import the row with in_total: true";
        }
        return importedOpening == null && streamRestoredOpenings().distinct().count() > 1
                ? "two tasks of the backup have different opening balances. Import the right one as a total, then import the backup again"
                : null;
    }

    /** Returns {@code current} with this contribution instead of {@code previous}, or throws {@link ArithmeticException}. */
    Total replaceContribution(Total current, ImportedTotal previous) {
        ToLongFunction<ToLongFunction<Total>> replacement = field -> BigInteger.valueOf(field.applyAsLong(current))
                .subtract(previous.sumField(field))
                .add(sumField(field))
                .longValueExact();
        return new Total(replacement.applyAsLong(Total::totalMinor), replacement.applyAsLong(Total::paymentCount));
    }

    byte[] encodeValue() {
        byte[] opening = Objects.requireNonNullElse(importedOpening, Total.ZERO).encode();
        if (restoredTotals.isEmpty()) {
            return opening;
        }
        ByteBuffer output = ByteBuffer.allocate(RestoredTotal.MAX_SIZE_BYTES * (1 + restoredTotals.size()));
        output.put(opening).put(FORMAT_VERSION).put((byte) (importedOpening == null ? 0 : 1));
        restoredTotals.forEach(part -> part.writeFields(output));
        return Arrays.copyOf(output.array(), output.position());
    }

    static ImportedTotal decodeValue(byte @Nullable [] value) {
        if (value == null) {
            return new ImportedTotal(null, List.of());
        }
        ByteBuffer input = ByteBuffer.wrap(value);
        Total opening = Total.readFields(input);
        if (!input.hasRemaining()) {
            return new ImportedTotal(opening, List.of());
        }
        if (input.get() != FORMAT_VERSION) {
            throw new IllegalArgumentException("a restored total is not of format version " + FORMAT_VERSION);
        }
        boolean hasOpening = input.get() != 0;
        List<RestoredTotal> parts = new ArrayList<>();
        while (input.hasRemaining()) {
            parts.add(RestoredTotal.readFields(input));
        }
        return new ImportedTotal(hasOpening ? opening : null, parts);
    }

    private Stream<Total> streamRestoredOpenings() {
        return restoredTotals.stream().flatMap(part -> Stream.ofNullable(part.opening()));
    }

    private BigInteger sumField(ToLongFunction<Total> field) {
        BigInteger sum = getField(findOpening(), field);
        for (RestoredTotal part : restoredTotals) {
            sum = sum.add(getField(part.total(), field)).subtract(getField(part.opening(), field));
        }
        return sum;
    }

    private static BigInteger getField(@Nullable Total total, ToLongFunction<Total> field) {
        return total == null ? BigInteger.ZERO : BigInteger.valueOf(field.applyAsLong(total));
    }
}

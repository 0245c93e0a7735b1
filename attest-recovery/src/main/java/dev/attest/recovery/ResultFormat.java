package dev.attest.recovery;

import dev.attest.api.Topic;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Describes a job that gives each record of one input one result, which names that record, unless the record {@linkplain
 * dev.attest.api.Handover#isReplayed is replayed}.
 *
 * @param storeNames the stores by which the job is recognised
 * @param auxiliaryInput the job's only other input, which has no results
 * @param resultPattern matches a result's value. It has the groups {@code partition} and {@code offset}, and optionally {@code
 *     id}, {@code duplicate} and {@code removed}, which matches if an operator has decided the result
 * @param idParser returns the {@code id} of the result for an input's value, or null if it has none
 * @param decisionExtractor returns the decision of a result, as the job {@linkplain
 *     dev.attest.api.Handover#reportReplayedResult reports} it
 * @param valueExtractor returns the reported value of a result
 * @param countComparator shows whether a state includes an accepted result
 * @param importedIdFinder gives the ID that shows it if an import can have lowered the count
 */
public record ResultFormat(
        Set<String> storeNames,
        Topic<?, ?> auxiliaryInput,
        ImportFormat imports,
        Pattern resultPattern,
        Function<byte[], @Nullable String> idParser,
        UnaryOperator<byte[]> decisionExtractor,
        UnaryOperator<byte[]> valueExtractor,
        CountComparator countComparator,
        ImportedIdFinder importedIdFinder) {
    /** Identifies an accepted record whose count an import has contributed to. */
    public interface ImportedIdFinder {
        /** Returns the windowed set's member for {@code result}, or null unless {@code values} has an import of its count. */
        byte @Nullable [] findId(BiFunction<String, byte[], byte @Nullable []> values, byte[] key, byte[] result);
    }

    /** Compares a stored count of accepted records with the count that a result reports. */
    public interface CountComparator {
        /** Returns nothing unless {@code values}, by store name and key, has the count that {@code result} reports. */
        OptionalInt compareCount(BiFunction<String, byte[], byte @Nullable []> values, byte[] key, byte[] result);
    }
}

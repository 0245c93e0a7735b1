package dev.attest.faults.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.faults.chaos.ChangelogHistory.Entry;
import dev.attest.faults.chaos.ClientHistory.Observation;
import dev.attest.faults.chaos.ClientHistory.Outcome;
import dev.attest.faults.chaos.ClientHistory.Send;
import dev.attest.store.CommitHash;
import dev.attest.store.CommitHeader;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each check of a recorded history can fail. */
class HistoryTest {
    private static final List<Send> SENDS = List.of(
            new Send(0, 0, 0, Outcome.COMMITTED),
            new Send(1, 0, 1, Outcome.ABORTED),
            new Send(2, -1, -1, Outcome.UNKNOWN),
            new Send(3, 0, 3, Outcome.COMMITTED));

    /** Each result is a send ID and the input offset that it names. */
    @ParameterizedTest
    @CsvSource({
        "0@0 3@3,",
        "0@0 2@2 3@3,",
        "0@0, no result",
        "0@0 0@0 3@3, repeated result",
        "0@0 2@2 2@2 3@3, repeated result",
        "0@0 1@1 3@3, result of aborted input",
        "3@3 0@0, result out of order",
        "0@0 3@2, result with another position"
    })
    void clientHistoryNamesEachViolation(String results, String expected) {
        List<Observation> observations = Arrays.stream(results.split(" "))
                .map(result -> new Observation(result.charAt(0) - '0', 0, 0, result.charAt(2) - '0', 0))
                .toList();
        assertViolation(new ClientHistory(SENDS, observations).findViolations(), expected);
    }

    /** {@code b7} is the barrier of claim 7. {@code c732} is its commit with sequence number 3 and parent hash 2. */
    @ParameterizedTest
    @CsvSource({
        "b1 c110 b2 c221,",
        "b2 b1 c210,",
        "b1 c110 b2 c121, after the barrier of claim 2",
        "b1 c110 c221, before its barrier",
        "b1 c110 c121 b2 c221, did not resume from the last commit",
        "b1 c110 b2 c229, did not resume from the last commit"
    })
    void changelogHistoryNamesEachViolation(String records, String expected) {
        List<Entry> entries =
                Arrays.stream(records.split(" ")).map(HistoryTest::parseEntry).toList();
        assertViolation(new ChangelogHistory(0, entries).findViolations(), expected);
    }

    private static Entry parseEntry(String text) {
        int[] digits = text.chars().skip(1).map(digit -> digit - '0').toArray();
        CommitHeader commit = digits.length == 1
                ? null
                : new CommitHeader(
                        digits[1],
                        new CommitHash(0, digits[1]),
                        new CommitHash(0, digits[2]),
                        null,
                        digits[0],
                        null,
                        null);
        return new Entry(0, digits[0], commit);
    }

    private static void assertViolation(List<String> violations, String expected) {
        assertThat(violations).hasSize(expected == null ? 0 : 1).allMatch(message -> message.contains(expected));
    }
}

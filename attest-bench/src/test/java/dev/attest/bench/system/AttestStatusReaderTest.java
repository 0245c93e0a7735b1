package dev.attest.bench.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AttestStatusReaderTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"phase":"STANDBY","changelog_lag":4}                         | false
            {"phase":"STANDBY","changelog_lag":5000}                      | true
            {"phase":"RESTORING","changelog_lag":4}                       | true
            {"phase":"STANDBY","changelog_lag":4},{"phase":"RESTORING"}   | true
            ''                                                            | true
            """)
    void reportsRestoringUnlessTheOnlyStandbyHasCaughtUp(String standbys, boolean isRestoring) {
        String status = """
                {"workers":[{"name":"a","coordinator":false},{"name":"b","coordinator":true}],
                 "tasks":[{"partition":7,"phase":"RUNNING","worker":"a","standbys":[%s]}]}""".formatted(standbys);
        Map<Integer, String> firstStandbys = standbys.isEmpty() ? Map.of() : Map.of(7, "b");
        assertThat(AttestStatusReader.parseStatus(status.replaceFirst("\\[\\{(?=\"phase)", "[{\"worker\":\"b\",")))
                .isEqualTo(new Assignment(Map.of(7, "a"), firstStandbys, Optional.of("b"), isRestoring));
    }
}

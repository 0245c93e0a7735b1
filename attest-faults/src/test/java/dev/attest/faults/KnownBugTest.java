package dev.attest.faults;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.fail;

import org.junit.jupiter.api.Test;
import org.opentest4j.TestAbortedException;

class KnownBugTest {
    @Test
    void expectedFailureAbortsTheTest() {
        assertThatThrownBy(() -> KnownBugExtension.requireFailure(() -> fail("a result is missing"), "is missing"))
                .isInstanceOf(TestAbortedException.class);
    }

    @Test
    void otherFailureFailsTheTest() {
        assertThatThrownBy(() -> KnownBugExtension.requireFailure(() -> fail("no broker"), "is missing"))
                .isInstanceOf(AssertionError.class)
                .hasRootCauseMessage("no broker");
    }

    @Test
    void successFailsTheTest() {
        assertThatThrownBy(() -> KnownBugExtension.requireFailure(() -> null, "is missing"))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("the test passed");
    }
}

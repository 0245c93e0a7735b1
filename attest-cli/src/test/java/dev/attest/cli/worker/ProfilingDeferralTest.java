package dev.attest.cli.worker;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ProfilingDeferralTest {
    @Test
    void changesBothQueueLimitsUntilItIsClosed() {
        List<String> originalValues = readQueueLimits();

        try (ProfilingDeferral unused = ProfilingDeferral.start()) {
            assertThat(readQueueLimits()).containsExactly("-1", "-1");
        }

        assertThat(readQueueLimits()).isEqualTo(originalValues).doesNotContain("-1");
    }

    @Test
    void changesNothingIfItIsDisabled() {
        System.setProperty(ProfilingDeferral.ENABLED_PROPERTY, "false");
        try (ProfilingDeferral unused = ProfilingDeferral.start()) {
            assertThat(readQueueLimits()).doesNotContain("-1");
        } finally {
            System.clearProperty(ProfilingDeferral.ENABLED_PROPERTY);
        }
    }

    @Test
    void findsNoFlagThatIsUnknownOrHasAnotherType() {
        assertThat(HotSpotFlags.findLongFlags(Set.of("NoSuchFlag", "UseG1GC", "Tier3DelayOn")))
                .containsOnlyKeys("Tier3DelayOn");
    }

    private static List<String> readQueueLimits() {
        HotSpotDiagnosticMXBean jvm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
        return Stream.of("Tier3DelayOn", "Tier3DelayOff")
                .map(name -> jvm.getVMOption(name).getValue())
                .toList();
    }
}

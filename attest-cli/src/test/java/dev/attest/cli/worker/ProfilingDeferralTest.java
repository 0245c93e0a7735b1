package dev.attest.cli.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.task.CopyReport;
import dev.attest.task.PhaseName;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class ProfilingDeferralTest {
    private static final String SEPARATOR = "closed";

    /** Calls one method with a loop, during a deferral and after it. */
    static final class HotLoop {
        private HotLoop() {}

        public static void main(String[] arguments) {
            try (ProfilingDeferral unused = ProfilingDeferral.start()) {
                callRepeatedly();
            }
            System.out.println(SEPARATOR);
            callRepeatedly();
        }

        private static void callRepeatedly() {
            int hash = 0;
            for (int count = 0; count < 200_000; count++) {
                hash = mixHash(hash);
            }
        }

        private static int mixHash(int hash) {
            int result = hash;
            for (int round = 0; round < 10; round++) {
                result = result % 3 == 0 ? 31 * result + round : result ^ round;
            }
            return result;
        }
    }

    @Test
    void hotMethodGetsProfilingAndOptimizedCodeOnlyAfterTheDeferral() throws IOException {
        String[] outputs = runHotLoop("true");

        assertThat(listTiers(outputs[0])).containsOnly("2");
        assertThat(listTiers(outputs[1])).contains("3", "4");
    }

    @Test
    void propertyDisablesTheDeferral() throws IOException {
        assertThat(listTiers(runHotLoop("false")[0])).contains("3", "4");
    }

    @Test
    void deferralOutlastsTheResumptionOnlyIfATaskRuns() {
        List<CopyReport> running = List.of(createReport(PhaseName.RUNNING, 1));
        List<CopyReport> replaying = List.of(createReport(PhaseName.RESTORING, 0));
        ProfilingDeferral deferral = new ProfilingDeferral();

        assertThat(deferral.pollBenefit(true, List.of(), 0)).isTrue();
        assertThat(deferral.pollBenefit(false, replaying, 1)).isFalse();
        assertThat(deferral.pollBenefit(false, running, ProfilingDeferral.SETTLING_MS - 1))
                .isTrue();
        assertThat(deferral.pollBenefit(false, running, ProfilingDeferral.SETTLING_MS))
                .isFalse();
    }

    @Test
    void longBacklogEndsTheDeferral() {
        CopyReport half = createReport(PhaseName.RUNNING, ProfilingDeferral.MAX_RECORD_COUNT / 2);
        ProfilingDeferral deferral = new ProfilingDeferral();

        assertThat(deferral.pollBenefit(true, List.of(half), 0)).isTrue();
        assertThat(deferral.pollBenefit(true, List.of(half, half), 0)).isFalse();
    }

    private static CopyReport createReport(PhaseName phase, long processedCount) {
        return new CopyReport(0, phase, 1, 0, 0, null, false, processedCount, 0, null, false, null, false);
    }

    /** Returns the JVM's output before and after the end of the deferral. Each compilation blocks its caller. */
    private static String[] runHotLoop(String isEnabled) throws IOException {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xbatch",
                        "-XX:+PrintCompilation",
                        "-XX:CompileCommand=compileonly,*::mixHash",
                        "-D" + ProfilingDeferral.ENABLED_PROPERTY + "=" + isEnabled,
                        "-cp",
                        System.getProperty("java.class.path"),
                        HotLoop.class.getName())
                .redirectErrorStream(true)
                .start();
        String[] outputs =
                new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8).split(SEPARATOR, -1);
        assertThat(outputs).hasSize(2);
        return outputs;
    }

    private static List<String> listTiers(String output) {
        return Pattern.compile("(\\d) +\\S+HotLoop::mixHash")
                .matcher(output)
                .results()
                .map(result -> result.group(1))
                .toList();
    }
}

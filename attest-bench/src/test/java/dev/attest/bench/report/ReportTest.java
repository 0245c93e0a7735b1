package dev.attest.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.harness.check.WaitRecorder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReportTest {
    @Test
    void showsMedianRangeAndMissingCells() {
        Report report = new Report(null);
        List.of(9.0, 1.0, 2.0, 3.0).forEach(value -> report.addValue("kill", "attest", "stall, s", value));
        report.addValue("backlog", "streams", "events/s", 41_234.5);
        assertThat(report.formatTable()).isEqualTo("""
                | Scenario | Measure | attest | streams |
                | --- | --- | --- | --- |
                | kill | stall, s | 2.50 (1.00 to 9.00, n=4) | not measured |
                | backlog | events/s | not measured | 41,235 |
                """);
    }

    @Test
    void keepsTheSeriesOfOtherSystemsInThePlot(@TempDir Path directory) throws IOException {
        for (String system : List.of("streams", "attest", "attest")) {
            WaitPlot plot = new WaitPlot("kill");
            plot.readSeries(directory, "kill");
            plot.addSeries(system, List.of(new WaitRecorder.Summary(0, 1, 5, 5, 2_000)), 0);
            plot.writeFiles(directory, "kill");
        }
        assertThat(Files.readAllLines(directory.resolve("kill.csv")))
                .containsExactly(
                        "system,seconds_after_fault,longest_wait_seconds", "attest,0.000,2.000", "streams,0.000,2.000");
    }

    @Test
    void plotsOnlyTheSecondsAroundTheFault() {
        WaitPlot plot = new WaitPlot("a < b");
        plot.addSeries(
                "attest",
                List.of(new WaitRecorder.Summary(0, 1, 5, 5, 9_000), new WaitRecorder.Summary(59_900, 1, 5, 5, 1_250)),
                60_000);
        assertThat(plot.formatCsv())
                .isEqualTo("system,seconds_after_fault,longest_wait_seconds\nattest,-0.100,1.250\n");
        assertThat(plot.formatSvg()).contains("a &lt; b", "points=\"139.5,147.5\"");
    }
}

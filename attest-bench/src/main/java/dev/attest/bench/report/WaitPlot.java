package dev.attest.bench.report;

import dev.attest.harness.check.WaitRecorder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Each system's longest wait over the seconds around one fault, as CSV and as an SVG plot. */
public final class WaitPlot {
    private static final List<String> COLORS = List.of("#0072b2", "#d55e00", "#009e73", "#cc79a7");
    private static final int LEFT = 64;
    private static final int TOP = 50;
    private static final int WIDTH = 636;
    private static final int HEIGHT = 260;
    private static final int SECONDS_BEFORE = 2;
    private static final int SECONDS_AFTER = 14;

    private record Point(double seconds, double waitSeconds) {}

    private final String title;
    private final Map<String, List<Point>> seriesBySystem = new TreeMap<>();

    public WaitPlot(String title) {
        this.title = title;
    }

    /** Adds the series that an earlier or a concurrent run has written to {@code name}.csv. */
    public void readSeries(Path directory, String name) throws IOException {
        Path file = directory.resolve(name + ".csv");
        if (Files.exists(file)) {
            Files.readAllLines(file).stream()
                    .skip(1)
                    .map(line -> line.split(",", 3))
                    .forEach(fields -> seriesBySystem
                            .computeIfAbsent(fields[0], system -> new ArrayList<>())
                            .add(new Point(Double.parseDouble(fields[1]), Double.parseDouble(fields[2]))));
        }
    }

    /** Replaces the series of {@code system} with the part of {@code series} around {@code faultMs}. */
    public void addSeries(String system, List<WaitRecorder.Summary> series, long faultMs) {
        seriesBySystem.put(
                system,
                series.stream()
                        .map(summary -> new Point((summary.startMs() - faultMs) / 1e3, summary.maxMs() / 1e3))
                        .filter(point -> point.seconds >= -SECONDS_BEFORE && point.seconds <= SECONDS_AFTER)
                        .toList());
    }

    /** Writes {@code name}.csv and {@code name}.svg. */
    public void writeFiles(Path directory, String name) throws IOException {
        Files.createDirectories(directory);
        Files.writeString(directory.resolve(name + ".csv"), formatCsv());
        Files.writeString(directory.resolve(name + ".svg"), formatSvg());
    }

    String formatCsv() {
        StringBuilder csv = new StringBuilder("system,seconds_after_fault,longest_wait_seconds\n");
        seriesBySystem.forEach((system, points) -> points.forEach(point ->
                csv.append(String.format(Locale.ROOT, "%s,%.3f,%.3f\n", system, point.seconds, point.waitSeconds))));
        return csv.toString();
    }

    String formatSvg() {
        int maxSeconds = 1
                + (int) seriesBySystem.values().stream()
                        .flatMap(List::stream)
                        .mapToDouble(Point::waitSeconds)
                        .max()
                        .orElse(0);
        StringBuilder svg = new StringBuilder("""
                <svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 720 360" font-family="sans-serif" font-size="13">
                <rect width="720" height="360" fill="white"/>
                """);
        appendAxes(svg, maxSeconds);
        int index = 0;
        for (Map.Entry<String, List<Point>> series : seriesBySystem.entrySet()) {
            String color = COLORS.get(index++ % COLORS.size());
            String points = series.getValue().stream()
                    .map(point -> String.format(
                            Locale.ROOT, "%.1f,%.1f", toX(point.seconds), toY(point.waitSeconds, maxSeconds)))
                    .collect(Collectors.joining(" "));
            svg.append("<polyline fill=\"none\" stroke-width=\"2\" stroke=\"" + color + "\" points=\"" + points
                    + "\"/>\n");
            double peakSeconds = series.getValue().stream()
                    .mapToDouble(Point::waitSeconds)
                    .max()
                    .orElse(0);
            String label = String.format(
                    Locale.ROOT,
                    "%s: at most %.1f s",
                    series.getKey().replaceFirst("^streams", "Kafka Streams"),
                    peakSeconds);
            appendText(svg, LEFT + WIDTH, TOP + 18 * index, "end", color, label);
        }
        return svg.append("</svg>\n").toString();
    }

    private void appendAxes(StringBuilder svg, int maxSeconds) {
        appendText(svg, LEFT, 22, "start", "black", title);
        appendText(
                svg,
                LEFT + WIDTH / 2.0,
                TOP + HEIGHT + 40,
                "middle",
                "black",
                "Arrival of the input, in seconds after the fault");
        svg.append("<g transform=\"rotate(-90)\">\n");
        appendText(svg, -TOP - HEIGHT / 2.0, 20, "middle", "black", "Longest wait");
        svg.append("</g>\n");
        for (int seconds = 0; seconds <= maxSeconds; seconds += 1 + maxSeconds / 11) {
            double y = toY(seconds, maxSeconds);
            svg.append(String.format(Locale.ROOT, "<path d=\"M%d %.1fh%d\" stroke=\"#e6e6e6\"/>\n", LEFT, y, WIDTH));
            appendText(svg, LEFT - 8, y + 4, "end", "black", seconds + " s");
        }
        for (int seconds = -SECONDS_BEFORE; seconds <= SECONDS_AFTER; seconds += 2) {
            appendText(svg, toX(seconds), TOP + HEIGHT + 18, "middle", "black", String.valueOf(seconds));
        }
        svg.append(String.format(
                Locale.ROOT,
                "<path d=\"M%.1f %dv%d\" stroke=\"#777\" stroke-dasharray=\"4 4\"/>\n",
                toX(0),
                TOP,
                HEIGHT));
        appendText(svg, toX(0), TOP - 6, "middle", "#555", "fault");
    }

    private static double toX(double seconds) {
        return LEFT + WIDTH * (seconds + SECONDS_BEFORE) / (SECONDS_BEFORE + SECONDS_AFTER);
    }

    private static double toY(double waitSeconds, int maxSeconds) {
        return TOP + HEIGHT * (1 - waitSeconds / maxSeconds);
    }

    private static void appendText(StringBuilder svg, double x, double y, String anchor, String color, String text) {
        String escaped = text.replace("&", "&amp;").replace("<", "&lt;");
        svg.append(String.format(
                Locale.ROOT,
                "<text x=\"%.1f\" y=\"%.1f\" text-anchor=\"%s\" fill=\"%s\">%s</text>\n",
                x,
                y,
                anchor,
                color,
                escaped));
    }
}

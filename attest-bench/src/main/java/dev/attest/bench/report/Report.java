package dev.attest.bench.report;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Collects the repeated measurements of each scenario and system, and formats their medians and ranges. */
public final class Report {
    private record Row(String scenario, String measure) {}

    private final Map<Row, Map<String, List<Double>>> rows = new LinkedHashMap<>();
    private final Set<String> systems = new LinkedHashSet<>();

    private final @Nullable Path tableFile;

    /** {@code tableFile} receives the table after each measurement, so that a failed run loses nothing. */
    public Report(@Nullable Path tableFile) {
        this.tableFile = tableFile;
    }

    /** Adds one measurement, and prints it to standard error as progress. */
    public void addValue(String scenario, String system, String measure, double value) {
        systems.add(system);
        rows.computeIfAbsent(new Row(scenario, measure), row -> new HashMap<>())
                .computeIfAbsent(system, name -> new ArrayList<>())
                .add(value);
        System.err.printf(
                "%tT %s, %s: %s = %s%n",
                LocalTime.now(ZoneId.systemDefault()), scenario, system, measure, formatNumber(value));
        if (tableFile != null) {
            try {
                Files.writeString(tableFile, formatTable());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    /** Returns a Markdown table with a column for each system. A cell is "median (minimum to maximum, n=count)". */
    public String formatTable() {
        StringBuilder table = new StringBuilder("| Scenario | Measure | " + String.join(" | ", systems) + " |\n");
        table.append("| --- ".repeat(systems.size() + 2)).append("|\n");
        rows.forEach((row, cells) -> {
            table.append("| ").append(row.scenario()).append(" | ").append(row.measure());
            systems.forEach(system -> table.append(" | ").append(formatCell(cells.getOrDefault(system, List.of()))));
            table.append(" |\n");
        });
        return table.toString();
    }

    private static String formatCell(List<Double> values) {
        List<Double> sorted = values.stream().sorted().toList();
        int count = sorted.size();
        if (count < 2) {
            return count == 0 ? "not measured" : formatNumber(sorted.get(0));
        }
        double median = (sorted.get((count - 1) / 2) + sorted.get(count / 2)) / 2;
        return formatNumber(median) + " (" + formatNumber(sorted.get(0)) + " to " + formatNumber(sorted.get(count - 1))
                + ", n=" + count + ")";
    }

    private static String formatNumber(double value) {
        int decimalCount = Math.abs(value) >= 100 || value == 0 ? 0 : value >= 10 ? 1 : value >= 1 ? 2 : 3;
        return String.format(Locale.ROOT, "%,." + decimalCount + "f", value);
    }
}

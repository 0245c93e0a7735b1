package dev.attest.bench.system;

import dev.attest.harness.cluster.Installation;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Option;

/** The options that select the systems to compare. */
public final class SystemOptions {
    @Option(
            names = "--systems",
            split = ",",
            paramLabel = "NAME",
            defaultValue = "attest,streams",
            description =
                    "attest, streams or flink, each with an optional suffix such as attest-old for a variant (default: ${DEFAULT-VALUE}).")
    private List<String> names = List.of();

    @Option(
            names = "--launcher",
            paramLabel = "NAME=PATH",
            description = "The attest script of another version, for system NAME.")
    private Map<String, Path> launchers = new LinkedHashMap<>();

    @Option(
            names = "--properties",
            paramLabel = "NAME=TEXT",
            description = "Settings for system NAME: name=value pairs, separated by spaces.")
    private Map<String, String> properties = new LinkedHashMap<>();

    /** Returns the selected systems in the order of the command line. */
    public List<SystemUnderTest> createSystems() {
        return names.stream().map(this::createSystem).toList();
    }

    private SystemUnderTest createSystem(String name) {
        String text = properties.get(name);
        List<String> pairs = text == null ? List.of() : List.of(text.strip().split(" +"));
        return switch (name.replaceFirst("-[a-z0-9-]+$", "")) {
            case "attest" ->
                new AttestSystem(
                        name,
                        launchers.getOrDefault(name, Installation.getLauncher()).toAbsolutePath(),
                        pairs);
            case "streams" -> new StreamsSystem(name, pairs);
            case "flink" -> new FlinkSystem(name, pairs);
            default ->
                throw new IllegalArgumentException("--systems has '" + name + "'; expected attest, streams or flink");
        };
    }
}

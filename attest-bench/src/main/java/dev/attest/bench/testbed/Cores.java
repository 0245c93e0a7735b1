package dev.attest.bench.testbed;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A list of CPU numbers, as {@code taskset} takes them. */
public record Cores(List<Integer> numbers) {
    /** Returns the cores that this process may use. */
    static Cores readAllowed() {
        return parse(Host.readStatusField(ProcessHandle.current().pid(), "Cpus_allowed_list"));
    }

    /** Parses a list such as {@code 0-3,8}. */
    static Cores parse(String text) {
        return new Cores(Arrays.stream(text.split(","))
                .map(range -> range.split("-", 2))
                .flatMap(ends -> IntStream.rangeClosed(
                                Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]))
                        .boxed())
                .toList());
    }

    public int size() {
        return numbers.size();
    }

    /** Returns {@code count} cores from {@code firstIndex}, wrapping around, so that a small machine shares cores. */
    public Cores select(int firstIndex, int count) {
        return new Cores(IntStream.range(firstIndex, firstIndex + count)
                .mapToObj(index -> numbers.get(index % size()))
                .distinct()
                .toList());
    }

    /** Returns {@code command}, confined to these cores. */
    public List<String> confineCommand(List<String> command) {
        return Stream.concat(Stream.of("taskset", "-c", toString()), command.stream())
                .toList();
    }

    public void confineProcess(ProcessHandle process) {
        Host.runCommand("taskset", "-apc", toString(), Long.toString(process.pid()));
    }

    @Override
    public String toString() {
        return numbers.stream().map(String::valueOf).collect(Collectors.joining(","));
    }
}

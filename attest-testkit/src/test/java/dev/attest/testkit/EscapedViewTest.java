package dev.attest.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.Application;
import dev.attest.api.Processor;
import dev.attest.api.Processors;
import dev.attest.api.TaskContext;
import dev.attest.api.WindowedSetSpec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;

/** Whatever user code keeps beyond the call, or passes to another thread, throws instead of touching the store. */
@SuppressWarnings("ReturnValueIgnored") // Only the exception of each use matters.
class EscapedViewTest {
    private static final WindowedSetSpec<String, String> SET =
            WindowedSetSpec.of("set", Serdes.String(), Serdes.String(), Duration.ofHours(1));

    @Test
    void committedViewsThrowAfterTheFunctionHasReturned() {
        TestDriver driver = startDriver(Processors.materialize(Fixtures.TABLE));
        List<Runnable> uses = driver.readCommitted(0, state -> {
            var table = state.getKeyValueStore(Fixtures.TABLE);
            var iterator = table.scan(null, null).iterator();
            iterator.next();
            return List.<Runnable>of(
                    table.scan(null, null)::toList,
                    table.scanPrefix("a").parallel()::toList,
                    table.scan("b", "a")::toList,
                    iterator::next,
                    () -> table.get("a"),
                    () -> table.scan(null, null),
                    () -> state.containsMember(SET, "a", "a"),
                    () -> state.getKeyValueStore(Fixtures.TABLE),
                    state::getStreamTimeMs);
        });
        assertThat(uses).hasSize(9).allMatch(EscapedViewTest::isRefused);
    }

    @Test
    void parallelScanInsideTheFunctionWorks() {
        TestDriver driver = startDriver(Processors.materialize(Fixtures.TABLE));
        List<String> keys = driver.readCommitted(
                0,
                state -> state.getKeyValueStore(Fixtures.TABLE)
                        .scan(null, null)
                        .parallel()
                        .map(Map.Entry::getKey)
                        .toList());
        assertThat(keys).containsExactly("a", "b");
    }

    @Test
    void scanOfAnEarlierRecordThrows() {
        List<Runnable> scans = new ArrayList<>();
        List<Boolean> refusals = new ArrayList<>();
        startDriver(task -> record -> {
            scans.forEach(scan -> refusals.add(isRefused(scan)));
            scans.add(task.getKeyValueStore(Fixtures.TABLE).scan(null, null)::toList);
        });
        assertThat(refusals).containsExactly(true);
    }

    @Test
    void storesAndOutputsThrowOnAnotherThreadAndBetweenCalls() {
        List<Runnable> uses = new ArrayList<>();
        List<Boolean> refusals = new ArrayList<>();
        startDriver(task -> {
            var table = task.getKeyValueStore(Fixtures.TABLE);
            var set = task.getWindowedSet(SET);
            var output = task.getOutput(Fixtures.OUTPUT);
            uses.addAll(List.of(
                    () -> table.get("a"),
                    () -> table.put("a", ""),
                    () -> set.add("a", ""),
                    () -> set.contains("a", ""),
                    () -> output.emit("a", ""),
                    () -> task.getWindowedSet(SET)));
            return record -> CompletableFuture.runAsync(
                            () -> uses.forEach(use -> refusals.add(isRefused(use))),
                            command -> new Thread(command).start())
                    .join();
        });
        assertThat(refusals).hasSize(12).containsOnly(true);
        assertThat(uses).allMatch(EscapedViewTest::isRefused);
    }

    private static TestDriver startDriver(Function<TaskContext, Processor<String, String>> factory) {
        TestDriver driver = new TestDriver(Application.builder()
                .addStore(Fixtures.TABLE)
                .addStore(SET)
                .addOutput(Fixtures.OUTPUT)
                .addInput(Fixtures.INPUT, factory)
                .build());
        driver.send(Fixtures.INPUT, "a", "", 0);
        driver.send(Fixtures.INPUT, "b", "", 0);
        driver.processInput();
        return driver;
    }

    private static boolean isRefused(Runnable use) {
        try {
            use.run();
            return false;
        } catch (IllegalStateException e) {
            return String.valueOf(e.getMessage()).contains("can be used only during");
        }
    }
}

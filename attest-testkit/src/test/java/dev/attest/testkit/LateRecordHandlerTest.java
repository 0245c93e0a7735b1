package dev.attest.testkit;

import static dev.attest.testkit.Fixtures.INPUT;
import static dev.attest.testkit.Fixtures.OUTPUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.Application;
import dev.attest.api.ApplicationBuilder;
import dev.attest.api.CommittedState;
import dev.attest.api.InputRecord;
import dev.attest.api.Processors;
import dev.attest.api.Topic;
import dev.attest.api.WindowSpec;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LateRecordHandlerTest {
    private static final Topic<String, String> STAGE = Topic.managed("stage", Serdes.String(), Serdes.String());
    private static final WindowSpec<String, Long> WINDOWS =
            WindowSpec.tumbling("counts", Serdes.String(), Serdes.Long(), Duration.ofSeconds(1), Duration.ZERO);

    @ParameterizedTest
    @CsvSource({"true,true", "true,false", "false,true", "false,false"})
    void handlerThatThrowsFailsItsRecordAndIsCreatedAgain(boolean hasStage, boolean catchesFailure) {
        ApplicationBuilder builder = Application.builder()
                .addOutput(OUTPUT)
                .setDeadLetterTopic("dead-letters")
                .addWindows(WINDOWS, task -> (key, window, count) -> {}, task -> {
                    AtomicInteger callCount = new AtomicInteger();
                    return late -> {
                        task.getOutput(OUTPUT).emit(late.key(), "call " + callCount.incrementAndGet());
                        if (late.key().equals("bad")) {
                            throw new IllegalArgumentException("the key is bad");
                        }
                    };
                });
        if (hasStage) {
            builder.addInput(INPUT, Processors.forward(STAGE)).addOutput(STAGE);
        }
        builder.addInput(hasStage ? STAGE : INPUT, task -> {
            var windows = task.getWindowStore(WINDOWS);
            return record -> {
                try {
                    windows.update(record.requireKey(), record.getTimestampMs(), () -> 0L, count -> count + 1);
                } catch (IllegalArgumentException e) {
                    if (!catchesFailure) {
                        throw e;
                    }
                }
            };
        });
        TestDriver driver = new TestDriver(builder.build());

        driver.send(INPUT, "punctual", "", 5_000);
        driver.send(INPUT, "bad", "", 1);
        driver.send(INPUT, "late", "", 2);

        assertThat(Fixtures.readLines(driver)).containsExactly("late=call 1@2");
        assertThat(driver.readOutput(Fixtures.createTopic("dead-letters")))
                .map(InputRecord::getKey)
                .containsExactly("bad");
        assertThat(driver.readCommitted(0, CommittedState::getLateRecordCount)).isEqualTo(1);
    }
}

package dev.attest.faults.chaos;

import dev.attest.Attest;
import dev.attest.api.Application;
import dev.attest.api.InputRecord;
import dev.attest.api.Processor;
import dev.attest.config.AttestConfig;
import dev.attest.payments.Payments;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/**
 * A worker of the payments job whose processor hangs, after its writes, while the file {@code <state.dir>.hang} exists.
 */
public final class HangingPayments {
    static final String HANG_MESSAGE = "The processor hangs";

    private HangingPayments() {}

    /** The arguments are the configuration file, the input topic, the output topic and the window. */
    public static void main(String[] arguments) {
        AttestConfig config = AttestConfig.load(Path.of(arguments[0]));
        Path trigger = getTriggerFile(config.getStateDirectory());
        Application payments = Payments.createApplication(arguments[1], arguments[2], Duration.parse(arguments[3]));
        Attest.run(
                new Application(
                        payments.inputs().stream()
                                .<Application.InputBinding<?, ?>>map(input -> wrapInput(input, trigger))
                                .toList(),
                        payments.outputs(),
                        payments.stores(),
                        payments.timers(),
                        payments.windows(),
                        payments.deadLetterTopic(),
                        payments.allowsDryRuns(),
                        payments.partitionCheck(),
                        payments.queries(),
                        null,
                        payments.eventTime()),
                config);
    }

    /** Returns the file that starts a hang. */
    static Path getTriggerFile(Path stateDirectory) {
        return Path.of(stateDirectory + ".hang");
    }

    private static <K, V> Application.InputBinding<K, V> wrapInput(Application.InputBinding<K, V> input, Path trigger) {
        return new Application.InputBinding<>(
                input.topic(),
                input.mode(),
                task -> new HangingProcessor<>(input.factory().apply(task), trigger));
    }

    private record HangingProcessor<K, V>(Processor<K, V> delegate, Path trigger) implements Processor<K, V> {
        @Override
        public void prefetch(InputRecord<K, V> record) {
            delegate.prefetch(record);
        }

        @Override
        public void process(InputRecord<K, V> record) throws Exception {
            delegate.process(record);
            if (Files.exists(trigger)) {
                System.out.println(HANG_MESSAGE);
                while (Files.exists(trigger)) {
                    Thread.sleep(10);
                }
            }
        }
    }
}

package dev.attest.audit;

import dev.attest.execution.DeadLetters;
import dev.attest.program.Program;
import java.util.List;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/** A {@code topic} to which the application writes only dead letters. Each names one of its {@code inputs}. */
public record DeadLetterOrigin(String topic, List<String> inputs) {
    /** Returns null unless {@code program} has such a topic. */
    public static @Nullable DeadLetterOrigin findOrigin(Program program) {
        List<String> otherOutputs =
                program.retainDeadLetterTopic(Set.of()).getTopics().outputs();
        return program.getTopics().outputs().stream()
                .filter(output -> !otherOutputs.contains(output))
                .findFirst()
                .map(output -> new DeadLetterOrigin(output, program.getTopics().inputs()))
                .orElse(null);
    }

    /** Returns whether {@code record}, which is in {@link #topic}, is another application's. */
    boolean isForeign(ConsumerRecord<byte[], byte[]> record) {
        return inputs.stream().noneMatch(input -> DeadLetters.hasSourceTopic(record, input));
    }
}

package dev.attest.bench.jobs;

import dev.attest.Attest;
import dev.attest.api.Application;
import dev.attest.api.ApplicationBuilder;
import dev.attest.api.InputMode;
import dev.attest.api.Processors;
import dev.attest.api.TimerSpec;
import dev.attest.api.Topic;
import dev.attest.bench.peer.PeerArguments;
import dev.attest.config.AttestConfig;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.serialization.Serde;
import org.apache.kafka.common.serialization.Serdes;

/** A job that forwards each record through {@code stageCount} repartition stages. */
public record StageChain(int stageCount, boolean isOrdered) {
    private static final Serde<String> TEXT = Serdes.String();

    /** Each argument is {@code name=value}: a setting of attest, of the {@link JobSpec} or of the chain. */
    public static void main(String[] arguments) {
        Map<String, String> properties = PeerArguments.parse(arguments);
        StageChain chain = new StageChain(
                Integer.parseInt(properties.remove("job.stages")),
                Boolean.parseBoolean(properties.remove("job.ordered")));
        Application application = chain.buildApplication(JobSpec.extractFrom(properties));
        Attest.run(application, AttestConfig.of(properties));
    }

    List<String> formatArguments() {
        return List.of("job.stages=" + stageCount, "job.ordered=" + isOrdered);
    }

    private Application buildApplication(JobSpec spec) {
        Topic<String, String> target = Topic.of(spec.getResultTopic(), TEXT, TEXT);
        ApplicationBuilder builder = Application.builder().addOutput(target);
        for (int index = stageCount; index > 0; index--) {
            Topic<String, String> stage = Topic.managed("stage" + index, TEXT, TEXT);
            builder.addRepartition(stage, Processors.forward(target));
            target = stage;
        }
        builder.addInput(Topic.of(spec.getEventTopic(), TEXT, TEXT), InputMode.UNTIMED, Processors.forward(target));
        if (isOrdered) {
            builder.addTimers(TimerSpec.of("timers", TEXT), task -> (key, timeMs) -> {});
        }
        return builder.build();
    }

    @Override
    public String toString() {
        return stageCount + (isOrdered ? " ordered" : " unordered") + (stageCount == 1 ? " stage" : " stages");
    }
}

package dev.attest.execution;

import dev.attest.api.Application;
import dev.attest.api.Topic;
import dev.attest.program.Semantics;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/** Finds the stages that records pass from each source to some inputs, as far as the application declares them. */
record Routes(
        Application application,
        String applicationId,
        BiPredicate<Application.InputBinding<?, ?>, Topic<?, ?>> declaresWrite) {
    List<Semantics.Route> listRoutes(List<Application.InputBinding<?, ?>> users) {
        return users.stream()
                .flatMap(user -> streamRoutes(user, List.of()))
                .sorted(Comparator.comparing(Semantics.Route::source)
                        .thenComparing(route -> String.join(" ", route.stages())))
                .toList();
    }

    private Stream<Semantics.Route> streamRoutes(Application.InputBinding<?, ?> input, List<String> laterStages) {
        String topic = input.topic().resolveName(applicationId);
        if (!application.isStage(input)) {
            return Stream.of(new Semantics.Route(topic, laterStages));
        } else if (laterStages.contains(topic)) {
            return Stream.empty();
        }
        List<String> stages = new ArrayList<>(laterStages);
        stages.add(0, topic);
        return application.inputs().stream()
                .filter(writer -> declaresWrite.test(writer, input.topic()))
                .flatMap(writer -> streamRoutes(writer, List.copyOf(stages)));
    }
}

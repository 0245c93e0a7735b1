package dev.attest.faults.simulation;

import dev.attest.api.Application;
import dev.attest.api.ApplicationBuilder;
import dev.attest.api.Topic;
import dev.attest.api.WindowSpec;
import dev.attest.control.Definition;
import dev.attest.control.DefinitionHistory;
import dev.attest.execution.ApplicationProgram;
import dev.attest.faults.simulation.history.Coverage;
import dev.attest.faults.simulation.workload.Workload;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Draws versions of one DSL job, and follows the advice of each refusal. */
final class RandomJobVersions {
    /** {@code application} has {@code features}, and the declarations that its deployment needs. */
    record Version(JobFeatures features, Application application, Definition definition) {
        Version(JobFeatures features, Application application) {
            this(
                    features,
                    application,
                    Definition.fromProgram(new ApplicationProgram(application, Workload.APPLICATION_ID)));
        }
    }

    private static final Pattern RENAMED_STEP = Pattern.compile("dropStore\\(\"(windows|sums|sessions)");
    private static final Pattern CROSSED_STAGE = Pattern.compile("across stage \\S*again");
    private static final Pattern MISSING_STORE = Pattern.compile("store '([^'#]+)[^']*', which this worker does not");
    private static final Pattern MISSING_TOPIC = Pattern.compile("has used topic (\\S+) as");

    private final SplittableRandom random;
    private final Coverage coverage;
    private int generation;

    RandomJobVersions(SplittableRandom random, Coverage coverage) {
        this.random = random;
        this.coverage = coverage;
    }

    Version drawFirst() {
        JobFeatures features = drawChanges(JobFeatures.NONE, 16);
        return new Version(features, features.defineJob().build());
    }

    /** Returns a successor of {@code current} that {@code history} permits. */
    Version drawNext(Version current, DefinitionHistory history) {
        return addDeclarations(drawChanges(current.features(), 1 + random.nextInt(4)), current, history);
    }

    /** Returns {@code former} if it may follow {@code current}, and otherwise its features with the necessary declarations. */
    Version prepareRollback(Version former, Version current, DefinitionHistory history) {
        return history.findConflict(former.definition()) == null
                ? former
                : addDeclarations(former.features(), current, history);
    }

    private JobFeatures drawChanges(JobFeatures features, int count) {
        return count == 0 ? features : drawChanges(features.drawChange(random), count - 1);
    }

    private Version addDeclarations(JobFeatures requested, Version current, DefinitionHistory history) {
        JobFeatures features = requested;
        Set<String> droppedStores = new TreeSet<>();
        Set<String> droppedTopics = new TreeSet<>();
        while (true) {
            ApplicationBuilder builder = features.defineJob();
            builder.build().windows().forEach(windows -> addMigration(builder, current.application(), windows.spec()));
            droppedStores.forEach(builder::dropStore);
            droppedTopics.forEach(
                    topic -> builder.dropTopic(Topic.of(topic, JobFeatures.STRINGS, JobFeatures.STRINGS)));
            Version next = new Version(features, builder.build());
            String conflict = history.findConflict(next.definition());
            if (conflict == null) {
                return next;
            }
            coverage.add("refusals whose advice was followed", 1);
            Matcher step = RENAMED_STEP.matcher(conflict);
            if (CROSSED_STAGE.matcher(conflict).find()) {
                features = features.renameStep("again", ++generation);
            } else if (step.find()) {
                features = features.renameStep(step.group(1), ++generation);
            } else if (!addMatch(MISSING_STORE, conflict, droppedStores)
                    && !addMatch(MISSING_TOPIC, conflict, droppedTopics)) {
                throw new AssertionError("the refusal names no way on: " + conflict);
            }
        }
    }

    private static boolean addMatch(Pattern pattern, String conflict, Set<String> names) {
        Matcher matcher = pattern.matcher(conflict);
        return matcher.find() && names.add(matcher.group(1));
    }

    private static <K, V> void addMigration(ApplicationBuilder builder, Application current, WindowSpec<K, V> next) {
        current.windows().stream()
                .map(Application.WindowBinding::spec)
                .filter(former ->
                        former.name().equals(next.name()) && !former.grace().equals(next.grace()))
                .forEach(former -> builder.migrateWindows(
                        WindowSpec.tumbling(
                                next.name(), next.keySerde(), next.valueSerde(), next.size(), former.grace()),
                        next));
    }
}

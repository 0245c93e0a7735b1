package dev.attest.control;

import dev.attest.config.AttestConfig;
import dev.attest.control.ControlRecord.Identity;
import dev.attest.log.Log;
import dev.attest.log.Topics;
import dev.attest.program.Program;
import dev.attest.runtime.Request;
import dev.attest.runtime.Scheduling;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a new application would repeat results: those of another application with the same input and output, or
 * those that its output already has ({@code journal/second-application.md}).
 */
final class FirstStartAdmission {
    private static final String CONTROL_SUFFIX =
            Topics.createInternal("").getControl().topic();

    private final Log log;
    private final String applicationId;
    private final List<String> inputs;
    private final List<String> outputs;

    /** The IDs of the other applications that write one of {@link #outputs}. */
    private final List<String> otherWriterIds = new ArrayList<>();

    private final boolean hasHeldInput;
    private final Identity actual;
    private final FirstStartOptions options;
    private final ToLongFunction<TopicPartition> startOffsets;
    private final Scheduling scheduling;
    private @Nullable Request<Iterator<String>> otherIds;
    private @Nullable OtherApplication other;
    private @Nullable ExistingResultSearch results;
    private @Nullable String refusal;

    FirstStartAdmission(
            Log log,
            Program program,
            Identity actual,
            FirstStartOptions options,
            ToLongFunction<TopicPartition> startOffsets,
            Scheduling scheduling) {
        this.startOffsets = startOffsets;
        this.log = log;
        this.actual = actual;
        this.options = options;
        this.scheduling = scheduling;
        // Applications may share the dead-letter topic.
        Topics topics = program.retainDeadLetterTopic(Set.of()).getTopics();
        hasHeldInput = program.hasHeldInput();
        applicationId = topics.applicationId();
        inputs = topics.inputs().stream()
                .filter(topic -> !topics.isTable(topic) && !topics.managed().contains(topic))
                .toList();
        outputs = topics.outputs().stream()
                .filter(topic -> !topics.managed().contains(topic))
                .toList();
    }

    /**
     * Returns whether the decision is made. Requires that this worker's member record is on the control topic, so that of two
     * concurrent first starts at least one finds the other.
     */
    boolean poll() {
        return refusal != null
                || options.sharingApplicationIds().contains(FirstStartOptions.ANY_APPLICATION)
                || (pollOtherApplications() && (refusal != null || pollExistingResults()));
    }

    /** Returns why the application must not start, or null. */
    @Nullable
    String getRefusal() {
        return refusal;
    }

    private boolean pollOtherApplications() {
        if (otherIds == null) {
            otherIds = new Request<>(
                    "list the topics", scheduling, () -> log.listTopics().thenApply(this::selectOtherIds));
        }
        if (!otherIds.poll()) {
            return false;
        }
        while (refusal == null && (other != null || otherIds.getResult().hasNext())) {
            if (other == null) {
                other = new OtherApplication(log, otherIds.getResult().next(), scheduling);
            }
            if (!other.pollControlTopic()) {
                return false;
            }
            if (outputs.stream().anyMatch(other::writesTopic)) {
                otherWriterIds.add(other.getId());
            }
            refusal = findConflict(other);
            other = null;
        }
        return true;
    }

    private Iterator<String> selectOtherIds(Set<String> topicNames) {
        return topicNames.stream()
                .filter(name -> name.endsWith(CONTROL_SUFFIX))
                .map(name -> name.substring(0, name.length() - CONTROL_SUFFIX.length()))
                .filter(id -> !id.equals(applicationId)
                        && !options.sharingApplicationIds().contains(id))
                .filter(id -> topicNames.contains(Topics.createInternal(id).getChangelog()))
                .sorted()
                .iterator();
    }

    private @Nullable String findConflict(OtherApplication application) {
        List<String> sharedInputs = inputs.stream()
                .filter(topic -> application.readsTopic(topic, actual))
                .toList();
        List<String> sharedOutputs =
                outputs.stream().filter(application::writesTopic).toList();
        if (sharedInputs.isEmpty() || sharedOutputs.isEmpty()) {
            return null;
        }
        String id = application.getId();
        return "application '" + id + "' also reads " + sharedInputs + " and writes " + sharedOutputs
                + ", so results would repeat. To join it, set application.id=" + id
                + ". To replace it, follow docs/migration.md or run 'attest reset' on it. If both are intended, set "
                + AttestConfig.TOPICS_SHARED_WITH + "=" + id;
    }

    private boolean pollExistingResults() {
        ResultFormat format = options.resultFormat();
        // The output of a handover has the old system's results, which only a format tells from this application's.
        if ((format == null && hasHeldInput) || !options.sharingApplicationIds().isEmpty()) {
            return true;
        }
        if (results == null) {
            results = new ExistingResultSearch(
                    log,
                    inputs,
                    inputs.isEmpty() ? List.of() : outputs,
                    actual,
                    format,
                    hasHeldInput,
                    startOffsets,
                    scheduling);
        }
        if (!results.poll()) {
            return false;
        }
        String finding = results.getFinding();
        if (finding != null) {
            refusal = finding
                    + ", so this new application could repeat results. Check application.id. If the application's"
                    + " topics were lost, start a worker that has its disk, run 'attest restore', or restore a backup"
                    + " (docs/runbook.md). To start without its state, or if "
                    + (otherWriterIds.isEmpty() ? "another system" : "application '" + otherWriterIds.get(0) + "'")
                    + " wrote that record, run 'attest reset' on this one first. Or, for this start only, name that writer in "
                    + AttestConfig.TOPICS_SHARED_WITH;
        }
        return true;
    }
}

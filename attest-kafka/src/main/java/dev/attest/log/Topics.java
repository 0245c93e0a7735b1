package dev.attest.log;

import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;

/**
 * The topics of one application.
 *
 * @param inputs the topics that tasks read, repartition topics included
 * @param outputs the topics that tasks write, repartition and dead-letter topics included
 * @param managed those inputs that the application creates itself, with one partition per task
 * @param uncompacted the inputs and outputs of which every record is needed, and not only each key's latest
 * @param unkeyed those inputs that can have any partition count, because no state follows their partitioning
 */
public record Topics(
        String applicationId,
        List<String> inputs,
        List<String> outputs,
        List<String> managed,
        List<String> uncompacted,
        List<String> unkeyed) {
    /** Describes an application whose inputs are all co-partitioned. */
    public Topics(
            String applicationId,
            List<String> inputs,
            List<String> outputs,
            List<String> managed,
            List<String> uncompacted) {
        this(applicationId, inputs, outputs, managed, uncompacted, List.of());
    }

    /** Describes an application without tables. */
    public Topics(String applicationId, List<String> inputs, List<String> outputs, List<String> managed) {
        this(applicationId, inputs, outputs, managed, inputs);
    }

    /** Returns the changelog, control and heartbeat topics alone, for a tool that does not know the application. */
    public static Topics createInternal(String applicationId) {
        return new Topics(applicationId, List.of(), List.of(), List.of());
    }

    public boolean isTable(String topic) {
        return inputs.contains(topic) && !uncompacted.contains(topic);
    }

    /** Returns the inputs that only others write, and that can therefore have a multiple of the task count as their partition count. */
    public List<String> listSourceInputs() {
        return inputs.stream()
                .filter(input -> !managed.contains(input) && !outputs.contains(input))
                .toList();
    }

    /** Returns the inputs that the user creates, and whose partition counts must fit the task count. */
    public List<String> listKeyedUserInputs() {
        return inputs.stream()
                .filter(input -> !managed.contains(input) && !unkeyed.contains(input))
                .toList();
    }

    public String getChangelog() {
        return applicationId + "-changelog";
    }

    public TopicPartition getControl() {
        return new TopicPartition(applicationId + "-control", 0);
    }

    public TopicPartition getHeartbeat() {
        return new TopicPartition(applicationId + "-heartbeat", 0);
    }

    /** Returns the size of a new heartbeat topic. The partitions after the first carry notifications of control records. */
    public static int countHeartbeatPartitions(int taskCount) {
        return 1 + Math.min(taskCount / 32, 128);
    }

    public String getTransactionalId(UUID producerId) {
        return applicationId + "-" + producerId;
    }

    /** Returns the transactional ID that stores the {@linkplain Log#fetchStateFlag state flag}. */
    public String getStateFlagId() {
        return applicationId + "-state-flag";
    }

    /** Returns the session of {@code transactionalId}, if it belongs to this application. */
    public Optional<UUID> findSessionId(String transactionalId) {
        Matcher matcher = Pattern.compile(Pattern.quote(applicationId) + "-([0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12})")
                .matcher(transactionalId);
        return matcher.matches()
                ? Optional.of(SessionIds.getSessionId(UUID.fromString(matcher.group(1))))
                : Optional.empty();
    }

    /** Returns the topics that tasks write in transactions. */
    public List<String> listTransactionalTopics() {
        return Stream.concat(Stream.of(getChangelog()), outputs.stream()).toList();
    }

    /** Returns every topic name once, in a stable order. */
    public List<String> listAll() {
        return Stream.of(
                        inputs,
                        outputs,
                        List.of(
                                getChangelog(),
                                getControl().topic(),
                                getHeartbeat().topic()))
                .flatMap(List::stream)
                .distinct()
                .toList();
    }
}

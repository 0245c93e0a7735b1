package dev.attest.execution;

import dev.attest.log.LogDescription;
import dev.attest.program.ExecutionContext;
import dev.attest.program.LogQueries;

/** The settings of one topic, which an operator can change while the task runs. */
final class TopicSettings {
    private final String topic;
    private final LogQueries queries;
    private LogDescription description;
    private LogDescription.Topic settings;

    TopicSettings(String topic, ExecutionContext context) {
        this.topic = topic;
        queries = context.queries();
        description = context.description();
        settings = Destination.describeTopic(context, topic);
    }

    @SuppressWarnings("ReferenceEquality") // The instance is the same until the topics are described again.
    LogDescription.Topic getLatest() {
        LogDescription latest = queries.getLatestDescription(description);
        if (latest != description) {
            description = latest;
            settings = latest.topics().getOrDefault(topic, settings);
        }
        return settings;
    }
}

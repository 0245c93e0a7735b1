package dev.attest.cli.common;

import dev.attest.control.ControlReader;
import dev.attest.control.ControlRecord.Halt;
import dev.attest.control.ControlRecord.Identity;
import dev.attest.control.ControlView;
import dev.attest.control.Identities;
import dev.attest.log.Log;
import dev.attest.log.LogDescription;
import dev.attest.log.Topics;
import dev.attest.runtime.BlockingScheduling;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The control topic up to its end at one moment, and the state of the topics that it pins. */
public final class ControlSnapshot {
    private final Topics topics;
    private final ControlReader control;
    private final LogDescription description;

    /** Blocks. The control topic must exist. */
    public ControlSnapshot(Log log, Topics topics) {
        this.topics = topics;
        BlockingScheduling scheduling = new BlockingScheduling();
        control = new ControlReader(log, topics.getControl(), scheduling);
        try (control) {
            scheduling.waitUntil("the end of the control topic", () -> {
                control.poll(partition -> {});
                return control.isCaughtUp() || control.getFault() != null;
            });
        }
        description = log.describeTopics(listPinnedTopics()).join();
    }

    public ControlView getView() {
        return control;
    }

    public LogDescription getDescription() {
        return description;
    }

    /** Returns 0 unless {@code topic} is pinned and exists. */
    public int getPartitionCount(String topic) {
        LogDescription.Topic described = description.topics().get(topic);
        return described == null ? 0 : described.getPartitionCount();
    }

    public List<Identity> getIdentities() {
        return control.getIdentities();
    }

    public List<String> listPinnedTopics() {
        return getIdentities().stream()
                .flatMap(identity -> identity.topics().keySet().stream())
                .distinct()
                .toList();
    }

    /** Returns why every copy of the task halts whatever its files hold, or null. */
    @Nullable
    public String findHaltReason(int partition) {
        Halt halt = control.getTask(partition).halt();
        if (halt != null) {
            return "a halt is published: " + halt.reason();
        }
        return control.getFault() != null ? control.getFault() : findLogChange().orElse(null);
    }

    private Optional<String> findLogChange() {
        Identity actual = Identities.createLogIdentity(topics, description, control);
        return listPinnedTopics().stream()
                .filter(topic -> !description.topics().containsKey(topic))
                .map(topic -> "topic " + topic + " does not exist")
                .findFirst()
                .or(() -> getIdentities().stream()
                        .map(pinned -> Identities.findLogChange(pinned, actual))
                        .filter(Objects::nonNull)
                        .findFirst());
    }
}

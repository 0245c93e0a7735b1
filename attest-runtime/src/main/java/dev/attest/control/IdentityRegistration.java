package dev.attest.control;

import dev.attest.config.ConfigurationException;
import dev.attest.control.ControlRecord.Identity;
import dev.attest.log.Log;
import dev.attest.log.OffsetRange;
import dev.attest.log.Topics;
import dev.attest.runtime.Request;
import dev.attest.runtime.Scheduling;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Puts a starting worker's identity on the control topic. A changelog with records but no identity means that the
 * control topic was lost, and the claims with it.
 */
final class IdentityRegistration {
    private final Log log;
    private final Topics topics;
    private final ControlReader control;
    private final Scheduling scheduling;
    private @Nullable List<Request<OffsetRange>> changelogRequests;
    private @Nullable Request<Long> appendRequest;
    private @Nullable Identity registered;
    private @Nullable String fault;
    private boolean hasSeenChangelogRecords;

    IdentityRegistration(Log log, Topics topics, ControlReader control, Scheduling scheduling) {
        this.log = log;
        this.topics = topics;
        this.control = control;
        this.scheduling = scheduling;
    }

    @Nullable
    String getFault() {
        return fault;
    }

    /** Returns the identity that this process runs under. It outlives the record, so it also binds after a loss. */
    @Nullable
    Identity getRegistered() {
        return registered;
    }

    /** Returns whether {@code actual}, which matches the log of every live identity, is registered. */
    boolean poll(Identity actual) {
        if (registered != null) {
            return true;
        }
        if (!control.isCaughtUp()) {
            return false;
        }
        List<Identity> identities = control.getIdentities();
        if (identities.isEmpty() && !isFirstStart(actual)) {
            return false;
        }
        fault = null;
        for (Identity pinned : identities) {
            String change = Identities.findApplicationChange(pinned, actual);
            if (change != null) {
                throw new ConfigurationException(
                        "Cannot join application '" + topics.applicationId() + "': " + change
                                + ". Topics and stores can be added but not removed or changed; restore the definition, use another application ID, or run 'attest reset'");
            }
            String shorter = Identities.findShorterWindow(pinned, actual);
            if (shorter != null) {
                throw new ConfigurationException(
                        "Cannot join application '" + topics.applicationId() + "': " + shorter
                                + ", which would expire entries for good. Restore the window, or run 'attest recover unpin-windows' to shorten it");
            }
        }
        if (identities.contains(actual)) {
            registered = actual;
        } else if (appendRequest == null) {
            ControlWriter writer = new ControlWriter(log, topics.getControl());
            appendRequest = new Request<>("write the identity record", scheduling, () -> writer.append(actual));
        } else {
            appendRequest.poll();
        }
        return registered != null;
    }

    private boolean isFirstStart(Identity actual) {
        if (hasSeenChangelogRecords) {
            fault = topics.getChangelog() + " has records, but "
                    + topics.getControl().topic()
                    + " has no identity record: the control topic was recreated or emptied. Run 'attest recover' for the options";
            return false;
        }
        if (changelogRequests == null) {
            int partitionCount = Objects.requireNonNull(actual.topics().get(topics.getChangelog()))
                    .partitionCount();
            changelogRequests = IntStream.range(0, partitionCount)
                    .mapToObj(index -> new TopicPartition(topics.getChangelog(), index))
                    .map(partition ->
                            new Request<>("find the end of " + partition, scheduling, () -> log.getOffsets(partition)))
                    .toList();
        }
        if (changelogRequests.stream().filter(Request::poll).count() < changelogRequests.size()) {
            return false;
        }
        hasSeenChangelogRecords = changelogRequests.stream()
                .anyMatch(request -> request.getResult().end() > 0);
        if (hasSeenChangelogRecords) {
            // Another worker may have started meanwhile. Its identity record precedes its first changelog record.
            control.requestEnd();
        }
        return !hasSeenChangelogRecords;
    }
}

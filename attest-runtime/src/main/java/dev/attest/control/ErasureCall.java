package dev.attest.control;

import dev.attest.log.Log;
import dev.attest.program.Erasure;
import dev.attest.program.InputEnds;
import dev.attest.runtime.Clock;
import dev.attest.runtime.Request;
import dev.attest.runtime.Scheduling;
import dev.attest.store.FeatureLevel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Requests the erasure of some subjects at the current ends of the inputs, and waits for the report of every task. The tasks finish
 * a request even if the caller ends.
 */
public final class ErasureCall {
    /** How long a repeated command confirms the request of an interrupted one. */
    private static final Duration COMMAND_RETENTION = Duration.ofDays(7);

    private static final Duration WORKER_RETENTION = Duration.ofMinutes(10);

    /** The application, as a worker or a command sees it. {@code control} must be current. */
    public record Caller(
            Log log,
            TopicPartition controlTopic,
            ControlView control,
            int taskCount,
            Supplier<UUID> ids,
            Scheduling scheduling,
            Clock clock) {}

    /** One request, and the number of consecutive tasks from 0 on that have reported it. */
    private static final class Entry {
        final Erasure request;
        boolean hasBeenLive;
        int reportCount;

        Entry(Erasure request) {
            this.request = request;
        }
    }

    private final Caller caller;
    private final boolean isCommand;
    private final Reconciler reconciler;
    private final Map<String, Entry> entries = new LinkedHashMap<>();
    private @Nullable Request<InputEnds> ends;
    private boolean isRepetition;
    private boolean hasRemovedExpired;

    private ErasureCall(Caller caller, Collection<String> subjectHashes, boolean isCommand) {
        FeatureLevel level = caller.control().getFeatureLevel();
        if (!level.isAtLeast(FeatureLevel.LEVEL_4)) {
            throw new IllegalStateException("an erasure needs feature level 4, but the application has level "
                    + level.getNumber() + ". 'attest upgrade' shows what it waits for");
        }
        if (caller.control().getAgreement() == null) {
            throw new IllegalStateException("no worker has defined the application yet");
        }
        this.caller = caller;
        this.isCommand = isCommand;
        reconciler = new Reconciler(
                new ControlWriter(caller.log(), caller.controlTopic()), caller.control(), caller.scheduling());
        subjectHashes.forEach(hash -> entries.computeIfAbsent(hash, this::createEntry));
    }

    /** Throws {@link IllegalStateException} if the feature level is too low. */
    public static ErasureCall createForWorker(Caller caller, Collection<String> subjectHashes) {
        return new ErasureCall(caller, subjectHashes, /* isCommand= */ false);
    }

    /** Like {@link #createForWorker}, but waits for an earlier command's request for that subject if there is one. */
    public static ErasureCall createForCommand(Caller caller, String subjectHash) {
        ErasureCall call = new ErasureCall(caller, List.of(subjectHash), /* isCommand= */ true);
        Erasures erasures = caller.control().getErasures();
        for (Erasure request : erasures.listRequests()) {
            ErasureTerms terms = erasures.findTerms(request.id());
            if (request.subjectHash().equals(subjectHash)
                    && terms != null
                    && terms.isCommand()
                    && !call.isExpired(request)) {
                Entry entry = new Entry(request);
                entry.hasBeenLive = true;
                call.entries.put(subjectHash, entry);
                call.isRepetition = true;
            }
        }
        return call;
    }

    private Entry createEntry(String subjectHash) {
        return new Entry(Erasure.createRequest(caller.ids().get(), subjectHash));
    }

    /** Returns whether this call waits for the request of an earlier command. */
    public boolean isRepetition() {
        return isRepetition;
    }

    /** Returns whether each request has been in the control topic. */
    public boolean isRequested() {
        return entries.values().stream().allMatch(entry -> entry.hasBeenLive);
    }

    /** Returns why the last read of the inputs' ends has failed, or null. */
    public @Nullable String findLookupFailure() {
        return ends == null ? null : ends.getLastFailure();
    }

    /** Returns whether every task has committed and published each erasure. */
    public boolean poll() {
        Erasures erasures = caller.control().getErasures();
        List<Erasure> missing = new ArrayList<>();
        List<Erasure> finished = new ArrayList<>();
        boolean isComplete = true;
        for (Map.Entry<String, Entry> subject : entries.entrySet()) {
            Entry entry = subject.getValue();
            boolean isLive = erasures.hasRequest(entry.request.id());
            while (entry.reportCount < caller.taskCount()
                    && erasures.isReported(entry.reportCount, entry.request.id())) {
                entry.reportCount++;
            }
            boolean isReported = entry.reportCount == caller.taskCount();
            entry.hasBeenLive |= isLive;
            isComplete &= isReported && !isLive;
            if (isReported && isLive) {
                finished.add(entry.request);
            } else if (!isReported && !isLive) {
                if (entry.hasBeenLive) {
                    // Kafka has lost the request, or another caller has removed it and later reports lack it.
                    subject.setValue(createEntry(subject.getKey()));
                    isRepetition = false;
                }
                missing.add(subject.getValue().request);
            }
        }
        if (!reconciler.pollReady()) {
            return false;
        }
        if (!missing.isEmpty()) {
            appendRequests(missing);
        }
        if (!finished.isEmpty() && !hasRemovedExpired) {
            hasRemovedExpired = true;
            erasures.listRequests().stream().filter(this::isExpired).forEach(finished::add);
        }
        finished.stream()
                .distinct()
                .forEach(request -> reconciler.appendTombstone(new ControlRecord.ErasureRequest(request)));
        return isComplete;
    }

    private void appendRequests(List<Erasure> requests) {
        if (ends == null) {
            Definition definition =
                    Objects.requireNonNull(caller.control().getAgreement()).getDefinition();
            ends = new Request<>(
                    "read the end offsets of the inputs",
                    caller.scheduling(),
                    () -> InputEndsLookup.fetchEnds(caller.log(), definition));
        }
        if (ends.poll()) {
            ErasureTerms terms = new ErasureTerms(
                    ends.getResult(),
                    isCommand,
                    caller.clock().getEpochMs() + (isCommand ? COMMAND_RETENTION : WORKER_RETENTION).toMillis());
            requests.forEach(
                    request -> reconciler.append(new ControlRecord.ErasureRequest(request, Optional.of(terms))));
        }
    }

    private boolean isExpired(Erasure request) {
        return caller.control()
                .getErasures()
                .isExpired(request.id(), caller.taskCount(), caller.clock().getEpochMs());
    }

    public List<Integer> listPendingTasks() {
        return IntStream.range(0, caller.taskCount())
                .filter(task -> entries.values().stream()
                        .anyMatch(entry -> !caller.control().getErasures().isReported(task, entry.request.id())))
                .boxed()
                .toList();
    }

    /** Returns, by task, the tombstone of each task that had entries of the subject. It follows a successful {@link #poll}. */
    public SortedMap<Integer, Erasure> getTombstones(String subjectHash) {
        UUID id = Objects.requireNonNull(entries.get(subjectHash)).request.id();
        SortedMap<Integer, Erasure> tombstones = new TreeMap<>();
        for (int task = 0; task < caller.taskCount(); task++) {
            Erasure tombstone =
                    caller.control().getErasures().getTombstones(task).get(id);
            if (tombstone != null) {
                tombstones.put(task, tombstone);
            }
        }
        return tombstones;
    }
}

package dev.attest.control;

import dev.attest.api.StartPosition;
import dev.attest.config.ConfigurationException;
import dev.attest.control.ControlRecord.InputStart;
import dev.attest.log.Log;
import dev.attest.log.LogDescription;
import dev.attest.log.OffsetRange;
import dev.attest.program.Program;
import dev.attest.runtime.Request;
import dev.attest.runtime.Scheduling;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Resolves the start of each input that a worker would add to its application, and appends it before that can be agreed. */
final class StartProposal {
    private static final Logger LOGGER = LoggerFactory.getLogger(StartProposal.class);

    private final Log log;
    private final Program program;
    private final ControlView control;
    private final Scheduling scheduling;
    private final Supplier<UUID> nonces;
    private final CommittedScans scans;
    private final Map<String, Request<InputStart>> searches = new HashMap<>();
    private final Map<String, Request<Long>> appends = new HashMap<>();
    private volatile @Nullable String refusal;
    private boolean isAfterLoss;
    private int clockReadCount;

    StartProposal(Log log, Program program, ControlView control, Scheduling scheduling, Supplier<UUID> nonces) {
        this.log = log;
        this.program = program;
        this.control = control;
        this.scheduling = scheduling;
        this.nonces = nonces;
        scans = new CommittedScans(log, scheduling);
    }

    /** Returns whether all offsets are known. Throws {@link ConfigurationException} if they are unsuitable. */
    boolean pollOffsets() {
        scans.poll();
        boolean isDone = true;
        for (String topic : listNewInputs()) {
            isDone &= searches.computeIfAbsent(
                            topic,
                            absent -> new Request<>(
                                    "find the start of topic " + topic, scheduling, () -> resolveStart(topic)))
                    .poll();
        }
        boolean isRefused = refusal != null && !isAfterLoss;
        if (isDone || isRefused) {
            scans.close();
        }
        if (isRefused) {
            throw new ConfigurationException("Cannot start the input of application '"
                    + program.getTopics().applicationId() + "': " + refusal);
        }
        return isDone;
    }

    /** Returns the start offset of {@code partition}, or 0 for its oldest record. It follows {@link #pollOffsets}. */
    long getStartOffset(TopicPartition partition) {
        Request<InputStart> search = searches.get(partition.topic());
        InputStart start = control.getInputStarts().findAgreedStart(partition.topic());
        if (start == null && search != null && search.poll()) {
            start = search.getResult();
        }
        List<OffsetRange> partitions = start == null ? List.of() : start.partitions();
        return partition.partition() < partitions.size()
                ? partitions.get(partition.partition()).end()
                : 0;
    }

    /** Returns whether all starts are on the control topic. Throws as {@link #pollOffsets}. */
    boolean pollAppends() {
        if (!pollOffsets()) {
            return false;
        }
        boolean isDone = true;
        for (String topic : listNewInputs()) {
            isDone &= appends.computeIfAbsent(topic, this::appendStart).poll();
        }
        return isDone;
    }

    /**
     * As {@link #pollAppends}, for an application that has lost its internal topics. It refuses nothing, because most tasks get
     * their positions from a disk or a snapshot. The recovery prints a loss for any other.
     */
    boolean pollAppendsAfterLoss() {
        isAfterLoss = true;
        return pollAppends();
    }

    /** The oldest records need no proposal, except to replace that of another version of the application. */
    private List<String> listNewInputs() {
        Agreement agreement = control.getAgreement();
        return program.getTopics().inputs().stream()
                .filter(topic -> agreement == null || !agreement.getDefinition().isInput(topic))
                .filter(topic -> program.getStartPosition(topic).kind() != StartPosition.Kind.OLDEST
                        || searches.containsKey(topic)
                        || control.getInputStarts().isProposed(topic))
                .toList();
    }

    private Request<Long> appendStart(String topic) {
        InputStart start = Objects.requireNonNull(searches.get(topic)).getResult();
        LOGGER.info("Proposing that input {} starts at {}", topic, program.getStartPosition(topic));
        ControlWriter writer = new ControlWriter(log, program.getTopics().getControl());
        return new Request<>(
                "propose the start of topic " + topic, scheduling, () -> writer.append(start.withNonce(nonces.get())));
    }

    private CompletableFuture<InputStart> resolveStart(String topic) {
        StartPosition position = program.getStartPosition(topic);
        UUID nonce = nonces.get();
        int readIndex = clockReadCount++;
        return log.describeTopics(List.of(topic)).thenCompose(description -> {
            LogDescription.Topic input =
                    Objects.requireNonNull(description.topics().get(topic), "the topic does not exist");
            int partitionCount = position.kind() == StartPosition.Kind.OLDEST ? 0 : input.getPartitionCount();
            return readBrokerTimeMs(readIndex)
                    .thenCompose(timeMs -> searchPartitions(topic, partitionCount, timeMs))
                    .thenApply(outcomes -> new InputStart(
                            nonce,
                            topic,
                            input.id(),
                            outcomes.stream().map(StartSearch.Outcome::lookback).toList(),
                            Optional.of(outcomes.stream()
                                    .map(StartSearch.Outcome::firstOffset)
                                    .toList())));
        });
    }

    /** Each attempt asks another broker. */
    private CompletableFuture<Long> readBrokerTimeMs(int readIndex) {
        return log.createClockProbes()
                .thenCompose(probes -> List.copyOf(probes.values())
                        .get(readIndex % probes.size())
                        .get());
    }

    private CompletableFuture<List<StartSearch.Outcome>> searchPartitions(
            String topic, int partitionCount, long brokerTimeMs) {
        List<CompletableFuture<StartSearch.Outcome>> outcomes = IntStream.range(0, partitionCount)
                .mapToObj(partition -> new StartSearch(
                                log,
                                scans,
                                new TopicPartition(topic, partition),
                                program.getStartPosition(topic),
                                brokerTimeMs)
                        .findOffsets())
                .toList();
        return CompletableFuture.allOf(outcomes.toArray(CompletableFuture<?>[]::new))
                .thenApply(unused -> {
                    outcomes.stream()
                            .map(outcome -> outcome.join().refusal())
                            .filter(Objects::nonNull)
                            .findFirst()
                            .ifPresent(reason -> refusal = reason);
                    return outcomes.stream().map(CompletableFuture::join).toList();
                });
    }
}

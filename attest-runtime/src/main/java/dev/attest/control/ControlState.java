package dev.attest.control;

import dev.attest.api.Partitioner;
import dev.attest.control.ControlRecord.Claim;
import dev.attest.control.ControlRecord.Halt;
import dev.attest.control.ControlRecord.Identity;
import dev.attest.control.ControlRecord.LeaderHeartbeatRecord;
import dev.attest.control.ControlRecord.Placement;
import dev.attest.log.Cursor;
import dev.attest.store.FeatureLevel;
import dev.attest.store.error.StoreException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The live records of a prefix of the control topic. One thread applies records; any thread reads. */
public final class ControlState implements ControlView {
    private static final Logger LOGGER = LoggerFactory.getLogger(ControlState.class);
    private static final int RECENT_LEADER_HEARTBEAT_COUNT = 8;

    private final Map<String, Logged<ControlRecord>> recordsByKey = new HashMap<>();
    private final SortedMap<String, String> errorsByKey = new TreeMap<>();
    private final Map<Integer, TaskControl> tasks = new ConcurrentHashMap<>();
    private final Set<ControlRecord.PartitionerRevocation> revocations = ConcurrentHashMap.newKeySet();
    private final Map<Integer, ControlRecord.Baseline> baselines = new ConcurrentHashMap<>();
    private final Set<UUID> sharedOutputIds = ConcurrentHashMap.newKeySet();
    private final Map<Integer, CandidateSet> candidateSets = new ConcurrentHashMap<>();
    private final Map<Integer, ControlRecord.PendingDeadLetter> pendingDeadLetters = new ConcurrentHashMap<>();
    private final Map<Integer, ControlRecord.CommitSupplement> supplements = new ConcurrentHashMap<>();
    private final Map<Integer, ControlRecord.TaskProducers> taskProducers = new ConcurrentHashMap<>();
    private final Map<Integer, ControlRecord.ConfirmedPosition> confirmedPositions = new ConcurrentHashMap<>();
    private final Set<UUID> replacedChangelogs = ConcurrentHashMap.newKeySet();
    private final Set<String> snapshotStores = new ConcurrentSkipListSet<>();
    private final Roster roster = new Roster();
    private final Erasures erasures = new Erasures();
    private final InputStarts inputStarts = new InputStarts();
    private final AcceptedSettings acceptedSettings = new AcceptedSettings();
    private final Endpoints endpoints = new Endpoints();
    private final List<Logged<Definition>> epochs = new ArrayList<>();
    private final List<Logged<Definition>> definitions = new ArrayList<>();
    private volatile List<Identity> identities = List.of();
    private volatile List<Logged<LeaderHeartbeatRecord>> leaderHeartbeats = List.of();
    private volatile @Nullable String readError;
    private volatile FeatureLevel featureLevel = FeatureLevel.LEVEL_1;
    private volatile boolean isLevelHeld;
    private volatile ControlRecord.@Nullable SnapshotRequest snapshotRequest;
    private volatile @Nullable Agreement agreement;
    private volatile @Nullable UUID restorationNonce;
    private volatile long position;
    private volatile int leaderEpoch;
    private volatile int identityEpoch;
    private volatile long taskChangePosition;
    private boolean hasLoggedForeignRecord;

    /** Applies {@code batch}, then reports each partition that it changed. */
    public void apply(Cursor.Batch batch, IntConsumer onTaskChanged) {
        SortedSet<Integer> changedPartitions = new TreeSet<>();
        for (ConsumerRecord<byte[], byte[]> record : batch.records()) {
            String key = record.key() == null ? "" : new String(record.key(), StandardCharsets.UTF_8);
            if (record.value() != null && ControlCodec.isForeignRecord(key, record.value())) {
                logForeignRecord(record);
                continue;
            }
            if (recordsByKey.containsKey(ControlCodec.getSupersedingKey(key))) {
                continue;
            }
            Logged<ControlRecord> added = decodeRecord(key, record);
            Logged<ControlRecord> removed = added == null ? recordsByKey.remove(key) : recordsByKey.put(key, added);
            Logged<ControlRecord> affected = added == null ? removed : added;
            if (affected != null && affected.value() instanceof ControlRecord.Endpoint endpoint) {
                endpoints.applyRecord(endpoint, added != null, record.offset());
                if (endpoints.isReportedDead(endpoint.worker())) {
                    replaceOwner(endpoint.worker(), record.offset(), changedPartitions);
                }
            } else if (affected != null) {
                List<Definition> memberDefinitions = roster.listDefinitions();
                replaceRecord(affected, added != null, changedPartitions);
                if (affected.value() instanceof Identity) {
                    identityEpoch = record.leaderEpoch().orElse(batch.next().leaderEpoch());
                }
                if (mayChangeAgreement(affected.value()) || !memberDefinitions.equals(roster.listDefinitions())) {
                    updateAgreement(record.offset());
                }
            }
        }
        readError = errorsByKey.isEmpty() ? null : errorsByKey.get(errorsByKey.firstKey());
        leaderEpoch = Math.max(getLeaderEpoch(), batch.next().leaderEpoch());
        position = batch.next().offset();
        if (!changedPartitions.isEmpty()) {
            taskChangePosition = position;
        }
        changedPartitions.forEach(onTaskChanged::accept);
    }

    private void logForeignRecord(ConsumerRecord<byte[], byte[]> record) {
        if (!hasLoggedForeignRecord) {
            hasLoggedForeignRecord = true;
            LOGGER.warn(
                    "Skipping records of another producer in {}, the first at offset {}",
                    record.topic(),
                    record.offset());
        }
    }

    private void replaceOwner(WorkerId failed, long offset, Set<Integer> changedPartitions) {
        for (Map.Entry<Integer, TaskControl> entry : tasks.entrySet()) {
            TaskControl next = Succession.replaceOwner(entry.getValue(), failed, endpoints, offset);
            if (next != null) {
                entry.setValue(next);
                changedPartitions.add(entry.getKey());
            }
        }
    }

    private @Nullable Logged<ControlRecord> decodeRecord(String key, ConsumerRecord<byte[], byte[]> record) {
        errorsByKey.remove(key);
        try {
            return record.value() == null
                    ? null
                    : new Logged<>(ControlCodec.decodeValue(record.value()), record.offset());
        } catch (StoreException e) {
            errorsByKey.put(
                    key,
                    "cannot read offset " + record.offset() + " of " + record.topic() + " with key '" + key + "': "
                            + e.getMessage());
            return null;
        }
    }

    private void replaceRecord(Logged<ControlRecord> logged, boolean isLive, Set<Integer> changedPartitions) {
        ControlRecord record = logged.value();
        if (record instanceof Claim claim) {
            TaskControl task = getTask(claim.partition());
            // A claim that the log holds twice keeps its first offset, so that no later claim overlooks it.
            List<Logged<Claim>> claims = new ArrayList<>(task.claims());
            if (!isLive) {
                claims.removeIf(other -> other.value().nonce().equals(claim.nonce()));
            } else if (claims.stream().noneMatch(other -> other.value().nonce().equals(claim.nonce()))) {
                claims.add(new Logged<>(claim, logged.offset()));
            }
            tasks.put(
                    claim.partition(),
                    new TaskControl(
                            task.placement(),
                            List.copyOf(claims),
                            task.halt(),
                            task.decision(),
                            task.isPlacementDerived()));
            changedPartitions.add(claim.partition());
        } else if (record instanceof Placement placement) {
            TaskControl task = getTask(placement.partition());
            tasks.put(
                    placement.partition(),
                    task.withPlacement(
                            isLive ? new Logged<>(placement, logged.offset()) : null, /* isDerived= */ false));
            changedPartitions.add(placement.partition());
        } else if (record instanceof Halt halt) {
            TaskControl task = getTask(halt.partition());
            tasks.put(
                    halt.partition(),
                    new TaskControl(
                            task.placement(),
                            task.claims(),
                            isLive ? halt : null,
                            task.decision(),
                            task.isPlacementDerived()));
            changedPartitions.add(halt.partition());
        } else if (record instanceof ControlRecord.RecordDecision decision) {
            int partition = decision.record().partition();
            TaskControl task = getTask(partition);
            tasks.put(
                    partition,
                    new TaskControl(
                            task.placement(),
                            task.claims(),
                            task.halt(),
                            isLive ? new Logged<>(decision, logged.offset()) : null,
                            task.isPlacementDerived()));
            changedPartitions.add(partition);
        } else if (record instanceof LeaderHeartbeatRecord value) {
            List<Logged<LeaderHeartbeatRecord>> recent = new ArrayList<>(leaderHeartbeats.subList(
                    leaderHeartbeats.size() < RECENT_LEADER_HEARTBEAT_COUNT ? 0 : 1, leaderHeartbeats.size()));
            recent.add(new Logged<>(value, logged.offset()));
            leaderHeartbeats = isLive ? List.copyOf(recent) : List.of();
        } else if (record instanceof ControlRecord.Level level) {
            raiseFeatureLevel(level.level());
        } else if (record instanceof ControlRecord.PartitionerRevocation revocation) {
            revocations.add(revocation);
        } else if (record instanceof ControlRecord.SharedOutput output) {
            sharedOutputIds.add(output.topicId());
        } else if (record instanceof ControlRecord.Baseline baseline) {
            baselines.merge(
                    baseline.partition(),
                    baseline,
                    (previous, next) -> next.generation() >= previous.generation() ? next : previous);
        } else if (record instanceof ControlRecord.PendingDeadLetter request) {
            pendingDeadLetters.compute(
                    request.decision().record().partition(), (partition, previous) -> isLive ? request : null);
        } else if (record instanceof ControlRecord.CandidateUpdate update) {
            candidateSets.put(update.epoch(), getCandidateSet(update.epoch()).withUpdate(update, logged.offset()));
        } else if (record instanceof ControlRecord.LevelHold) {
            isLevelHeld = isLive;
        } else if (record instanceof ControlRecord.ReplacedChangelog changelog) {
            replacedChangelogs.add(changelog.topicId());
        } else if (record instanceof ControlRecord.SnapshotStore store) {
            snapshotStores.add(store.uri());
        } else if (record instanceof ControlRecord.TaskSettings accepted) {
            acceptedSettings.applyRecord(accepted);
        } else if (record instanceof ControlRecord.SnapshotRequest request) {
            snapshotRequest = isLive ? request : null;
        } else if (record instanceof ControlRecord.CommitSupplement supplement) {
            supplements.compute(supplement.partition(), (partition, previous) -> isLive ? supplement : null);
        } else if (record instanceof ControlRecord.ConfirmedPosition confirmed) {
            confirmedPositions.compute(confirmed.partition(), (partition, previous) -> isLive ? confirmed : null);
        } else if (record instanceof ControlRecord.TaskProducers producers) {
            taskProducers.compute(producers.partition(), (partition, previous) -> isLive ? producers : null);
        } else if (record instanceof ControlRecord.Member member) {
            roster.setMember(member.worker(), isLive ? member : null);
        } else if (record instanceof ControlRecord.Proposal proposal) {
            if (isLive && proposal.epoch() == epochs.size() + 1) {
                applyProposal(proposal, logged.offset());
            }
        } else if (record instanceof ControlRecord.InputStart start) {
            inputStarts.applyRecord(start);
        } else if (record instanceof ControlRecord.ErasureRequest request) {
            erasures.applyRequest(request, isLive);
        } else if (record instanceof ControlRecord.ErasureReport report) {
            erasures.applyReport(report);
        } else if (record instanceof ControlRecord.CommittedErasure erasure) {
            erasures.applyTombstone(erasure);
        } else if (record instanceof Identity identity) {
            identities = Stream.concat(
                            identities.stream().filter(other -> !other.equals(identity)),
                            isLive ? Stream.of(identity) : Stream.empty())
                    .toList();
        }
    }

    private void applyProposal(ControlRecord.Proposal proposal, long offset) {
        DefinitionHistory restored = proposal.restored().orElse(null);
        epochs.add(new Logged<>(proposal.definition(), offset));
        if (restored == null) {
            inputStarts.applyDefinition(
                    definitions.isEmpty()
                            ? null
                            : definitions.get(definitions.size() - 1).value(),
                    proposal.definition());
            definitions.add(new Logged<>(proposal.definition(), offset));
        } else {
            restorationNonce = proposal.nonce();
            inputStarts.applyRestoredHistory(restored);
            definitions.clear();
            restored.definitions().forEach(definition -> definitions.add(new Logged<>(definition, offset)));
        }
    }

    private static boolean mayChangeAgreement(ControlRecord record) {
        return record instanceof Identity || record instanceof ControlRecord.Proposal;
    }

    private void updateAgreement(long offset) {
        if (definitions.isEmpty()) {
            return;
        }
        Agreement previous = agreement;
        Agreement next = new Agreement(epochs, definitions, identities, roster.listDefinitions(), offset);
        if (previous == null
                || previous.getEpoch() != next.getEpoch()
                || !previous.getDefinition().equals(next.getDefinition())) {
            agreement = next;
        }
    }

    @Override
    public boolean isLevelHeld() {
        return isLevelHeld;
    }

    @Override
    public @Nullable Agreement getAgreement() {
        return agreement;
    }

    @Override
    public @Nullable UUID findRestorationNonce() {
        return restorationNonce;
    }

    @Override
    public ControlRecord.@Nullable Baseline getBaseline(int partition) {
        return baselines.get(partition);
    }

    @Override
    public boolean isOutputShared(UUID topicId) {
        return sharedOutputIds.contains(topicId);
    }

    @Override
    public ControlRecord.@Nullable CommitSupplement findCommitSupplement(int partition) {
        return supplements.get(partition);
    }

    @Override
    public ControlRecord.@Nullable ConfirmedPosition findConfirmedPosition(int partition) {
        return confirmedPositions.get(partition);
    }

    @Override
    public ControlRecord.@Nullable TaskProducers findTaskProducers(int partition, UUID changelogId) {
        ControlRecord.TaskProducers producers = taskProducers.get(partition);
        return producers != null && producers.changelogId().equals(changelogId) ? producers : null;
    }

    @Override
    public ControlRecord.@Nullable SnapshotRequest findSnapshotRequest() {
        return snapshotRequest;
    }

    @Override
    public Set<UUID> getReplacedChangelogs() {
        return Collections.unmodifiableSet(replacedChangelogs);
    }

    @Override
    public Set<String> getSnapshotStores() {
        return Collections.unmodifiableSet(snapshotStores);
    }

    @Override
    public AcceptedSettings getAcceptedSettings() {
        return acceptedSettings;
    }

    @Override
    public InputStarts getInputStarts() {
        return inputStarts;
    }

    @Override
    public Erasures getErasures() {
        return erasures;
    }

    @Override
    public Roster getRoster() {
        return roster;
    }

    @Override
    public Endpoints getEndpoints() {
        return endpoints;
    }

    @Override
    public boolean isPartitionerRevoked(int partition, Partitioner hash) {
        return revocations.contains(new ControlRecord.PartitionerRevocation(partition, hash))
                || revocations.contains(new ControlRecord.PartitionerRevocation(partition, Partitioner.ANY));
    }

    @Override
    public ControlRecord.@Nullable PendingDeadLetter findPendingDeadLetter(int partition) {
        return pendingDeadLetters.get(partition);
    }

    @Override
    public CandidateSet getCandidateSet(int epoch) {
        return candidateSets.getOrDefault(epoch, CandidateSet.INITIAL);
    }

    void raiseFeatureLevel(FeatureLevel level) {
        if (level.isAtLeast(featureLevel)) {
            featureLevel = level;
        }
    }

    @Override
    public FeatureLevel getFeatureLevel() {
        return featureLevel;
    }

    /** Returns why a live record could not be read, or null. Such a record can be a claim. */
    public @Nullable String getReadError() {
        return readError;
    }

    Collection<TaskControl> getTasks() {
        return tasks.values();
    }

    /** Returns the partitions that have had a record, in ascending order. */
    public SortedSet<Integer> listPartitions() {
        return new TreeSet<>(tasks.keySet());
    }

    @Override
    public long getPosition() {
        return position;
    }

    @Override
    public int getLeaderEpoch() {
        return leaderEpoch;
    }

    @Override
    public boolean hasElectionSinceIdentity() {
        return leaderEpoch > Math.max(0, identityEpoch);
    }

    @Override
    public TaskControl getTask(int partition) {
        return tasks.getOrDefault(partition, TaskControl.EMPTY);
    }

    @Override
    public long getTaskChangePosition() {
        return taskChangePosition;
    }

    @Override
    public List<Logged<LeaderHeartbeatRecord>> getRecentLeaderHeartbeats() {
        return leaderHeartbeats;
    }

    @Override
    public List<Identity> getIdentities() {
        return identities;
    }
}

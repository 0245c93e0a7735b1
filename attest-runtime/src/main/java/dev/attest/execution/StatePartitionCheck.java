package dev.attest.execution;

import dev.attest.api.Application;
import dev.attest.api.PartitionCheck;
import dev.attest.api.Partitioner;
import dev.attest.api.TransientException;
import dev.attest.api.WindowedSetSpec;
import dev.attest.program.ExecutionContext;
import dev.attest.program.LogQueries;
import dev.attest.program.PartitionerCandidates;
import dev.attest.runtime.Request;
import dev.attest.store.KeyValueBuffer;
import dev.attest.store.ScanPage;
import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Queue;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The {@link PartitionCheck} of one execution. Its evidence from the keys that have state seeds the candidates of the
 * {@link CandidateGate}, and replaces them where that is not enforced ({@code journal/partitioning.md}). */
final class StatePartitionCheck implements PartitionCheck {
    static final String ATTRIBUTE_NAME = "partitioner";
    private static final int KEYS_PER_SLICE = 1_024;

    private final Partitioner configured;
    private final TaskScope scope;
    private final LogQueries queries;
    private final int partitionCount;
    private final PartitionerEvidence evidence;
    private final PartitionerCandidates candidates;
    private final CandidateGate gate;
    private final KeyValueBuffer store;
    private final UnaryOperator<byte[]> toInputKey;

    /** The first key of {@link #store} that {@link #evidence} may lack, or null once it has all. */
    private byte @Nullable [] scanStart;

    /** The sets whose keys {@link #evidence} may lack. {@link #setKeys} belongs to the first. */
    private final Queue<WindowedSetSpec<?, ?>> unscannedSets = new ArrayDeque<>();

    private @Nullable Iterator<byte[]> setKeys;
    private final Map<Partitioner, Request<Boolean>> revocations = new EnumMap<>(Partitioner.class);

    <K> StatePartitionCheck(
            Application.PartitionCheckBinding<K> binding,
            TaskScope scope,
            int partitionCount,
            ExecutionContext context) {
        Map<String, String> attributes = context.progress().attributes();
        queries = context.queries();
        configured = InputPhase.selectPartitioner(context, binding.partitioner());
        this.scope = scope;
        this.partitionCount = partitionCount;
        evidence = new PartitionerEvidence(ATTRIBUTE_NAME, scope.getPartition(), partitionCount);
        candidates = queries.getPartitionerCandidates();
        gate = new CandidateGate(candidates, configured, scope, this::pollSeed, attributes);
        store = scope.getEntries(StoreLayout.getName(binding.store()));
        StoreCodec<K> keys =
                scope.getStores().bind(binding.store(), binding.store().keySerde());
        toInputKey = storeKey -> binding.toInputKey().apply(keys.decode(storeKey.clone()));
        scanStart = partitionCount == 1 || evidence.loadAttribute(attributes) ? null : Scans.FIRST_KEY;
        if (scanStart != null) {
            unscannedSets.addAll(binding.sets());
        }
    }

    /**
     * Learns from a slice of the keys that had state before the check was declared, and returns whether more are left. Halts the
     * task if they forbid the added partitions of an input.
     */
    boolean scanSlice() {
        boolean hasMoreKeys =
                isScanning() && scope.callReadOnly(this::scanKeys, () -> "reading the keys of the partition check");
        // Other tasks wait for this seed, even if this one has no input.
        var unused = partitionCount > 1 && pollSeed();
        if (evidence.isRefuted()) {
            scope.getInputLayout().checkEvidence(evidence);
        }
        return hasMoreKeys;
    }

    private boolean pollSeed() {
        return !isScanning() && candidates.pollSeed(evidence.getCandidates());
    }

    private boolean isScanning() {
        return (scanStart != null || !unscannedSets.isEmpty()) && !evidence.isRefuted();
    }

    private boolean scanKeys() {
        if (scanStart != null) {
            scanStore(scanStart);
        }
        if (scanStart == null && isScanning()) {
            scanFirstSet();
        }
        return isScanning();
    }

    private void scanFirstSet() {
        if (setKeys == null) {
            setKeys = scope.iterateKeys(unscannedSets.element());
        }
        for (int count = 0; count < KEYS_PER_SLICE && setKeys.hasNext(); count++) {
            evidence.addKey(setKeys.next());
        }
        if (!setKeys.hasNext()) {
            setKeys = null;
            unscannedSets.remove();
        }
    }

    private void scanStore(byte[] start) {
        ScanPage page = store.scanPage(start, null, KEYS_PER_SLICE, 0);
        page.entries().forEach(entry -> evidence.addKey(toInputKey.apply(entry.getKey())));
        scanStart = page.nextKey();
    }

    /** Returns whether a misrouted record would be detected. */
    boolean isEnforced() {
        return partitionCount > 1 && (hasPartitioner() || gate.isEnforced());
    }

    /** Returns whether no producer chooses the partition of the current key. A repartition stage has a hash of its own. */
    private boolean isRoutingFixed() {
        return partitionCount == 1 || scope.isRecordRepartitioned();
    }

    /** Returns whether a hash is named, or learned from this task's keys alone. */
    private boolean hasPartitioner() {
        return configured != Partitioner.ANY && getPartitioner() != null;
    }

    @Override
    public OptionalInt findExpectedPartition(byte[] key, Predicate<byte[]> hasState) {
        scope.getAccess().checkAccess();
        scope.getAccess().beginContextUse();
        if (isRoutingFixed()) {
            return OptionalInt.empty();
        }
        if (isScanning() && (configured == Partitioner.LEARNED || scope.needsKnownPartitioner())) {
            throw scope.getTransaction()
                    .interruptCall(new PendingAnswerException("the scan of the task's keys", () -> !isScanning()));
        }
        Partitioner partitioner = getPartitioner();
        int expected = partitioner == null ? -1 : partitioner.selectPartition(key, partitionCount);
        if (expected == scope.getPartition()) {
            return OptionalInt.empty();
        }
        CoveringRequest<Boolean> confirmation = scope.getPartitionCountConfirmation();
        if ((!hasPartitioner() && confirmation.hasAnswer()) || hasState.test(key)) {
            return OptionalInt.empty();
        }
        // Added partitions may have moved the key here from the task that has its state.
        scope.getTransaction().callInterruptibly(confirmation::requireAnswer);
        if (!hasPartitioner()) {
            return OptionalInt.empty();
        }
        if (configured != Partitioner.LEARNED) {
            gate.checkNamedPartitioner();
            return OptionalInt.of(expected);
        }
        if (gate.isEnforced()) {
            gate.checkKey(key);
            return OptionalInt.empty();
        }
        throw scope.getTransaction()
                .interruptCall(
                        new TransientException(
                                "the record is misrouted: all keys of this task agree with partitioner "
                                        + partitioner + ", which puts its key in partition " + expected
                                        + ". Fix its producer, and restart the workers with --partitioner "
                                        + partitioner
                                        + " to reject such records, if all tasks agree with it, or with --partitioner any to accept them"));
    }

    @Override
    public void addKey(byte[] key) {
        scope.getAccess().checkAccess();
        scope.getAccess().beginContextUse();
        if (isRoutingFixed()) {
            return;
        }
        gate.admitKey(key);
        if (!evidence.tryAddKey(key)) {
            String misrouting = scope.findMisrouting(evidence, key);
            if (misrouting != null) {
                throw scope.getTransaction()
                        .interruptCall(new TransientException(
                                misrouting + ". Restart the workers with that partitioner to reject such records"));
            }
            requireRevocations(evidence.listContradicted(key));
            evidence.addKey(key);
        }
    }

    /**
     * Workers that skip this task in queries must be able to learn of a contradicting key before it commits. They can have
     * a report even of a hash that is not learned, from commits that Kafka has lost.
     */
    private void requireRevocations(List<Partitioner> hashes) {
        hashes.forEach(hash ->
                revocations.computeIfAbsent(hash, unused -> queries.revokePartitioner(scope.getPartition(), hash)));
        if (!pollRevocations()) {
            throw scope.getTransaction()
                    .interruptCall(
                            new PendingAnswerException("the revocation of a partitioner", this::pollRevocations));
        }
    }

    private boolean pollRevocations() {
        return revocations.values().stream().allMatch(Request::poll);
    }

    void saveAttributes(Map<String, String> attributes) {
        if (!isScanning() && partitionCount > 1) {
            evidence.saveAttribute(attributes);
            gate.saveAttribute(attributes);
        }
    }

    private @Nullable Partitioner getPartitioner() {
        if (Partitioner.HASHES.contains(configured)) {
            return configured;
        }
        return isScanning() ? null : evidence.getPartitioner();
    }
}

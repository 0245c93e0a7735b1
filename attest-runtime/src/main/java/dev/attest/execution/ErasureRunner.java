package dev.attest.execution;

import dev.attest.api.Application;
import dev.attest.api.InputMode;
import dev.attest.api.StateLifecycle;
import dev.attest.program.Erasure;
import dev.attest.program.ErasureQueue;
import dev.attest.program.ExecutionContext;
import dev.attest.program.InputEnds;
import dev.attest.program.ProcessingException;
import dev.attest.runtime.Stall;
import dev.attest.store.FeatureLevel;
import dev.attest.store.InputProgress;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The {@link ErasureQueue} of one execution. The erasures that are due share one scan, during which the task makes no call. Their
 * deletions commit together with their tombstones, or else in pages, each with the {@link PartialErasures}.
 */
final class ErasureRunner implements ErasureQueue {
    private static final long PAGE_BYTES = 1 << 20;
    private static final long SCAN_IDLE_MS = 1_000;

    /** Limits an erasure at feature level 4, whose commits cannot have {@link PartialErasures}. */
    private static final long MAX_SINGLE_COMMIT_BYTES = 64 << 20;

    /** A longer scan adds the store of the tombstones before it has a match, because the new execution repeats it. */
    private static final long MAX_REPEATED_ENTRY_COUNT = 250_000;

    /** The erasures of one position. */
    private record Group(ErasurePosition position, List<Erasure> erasures) {}

    private final TaskScope scope;
    private final ExecutionContext context;
    private final String applicationId;
    private final List<StateLifecycle.Erasure<?>> stores;
    private final List<InputRunner<?, ?>> inputs;

    /** By the value that gives the position. */
    private final Map<Object, Group> pending = new LinkedHashMap<>();

    private final List<Outcome> outcomes = new ArrayList<>();
    private @Nullable ErasurePosition holdingPosition;
    private @Nullable ErasureSubjects pendingSubjects;
    private List<Erasure> due;

    /** Those of {@link #due} that leave a tombstone, once some of their deletions are staged. */
    private List<Erasure> partial;

    /** Those of {@link #due} that leave a tombstone even if the scan finds nothing. */
    private List<Erasure> recorded;

    private @Nullable ErasureScan scan;
    private boolean needsTombstoneStore;
    private long oversizedSinceMs = -1;
    private long scanTimeMs = Long.MIN_VALUE;

    /** The timestamp of the last record that {@link #admitInput} has judged. */
    private long nextTimeMs = Long.MIN_VALUE;

    ErasureRunner(
            Application application,
            String applicationId,
            TaskScope scope,
            List<InputRunner<?, ?>> inputs,
            ExecutionContext context) {
        this.scope = scope;
        this.context = context;
        this.applicationId = applicationId;
        this.inputs = inputs;
        stores = application.lifecycle().erasures();
        partial = PartialErasures.listEntries(context.progress());
        due = partial;
        recorded = partial;
    }

    @Override
    public void addRequest(Erasure request, @Nullable InputEnds ends) {
        addErasure(
                request,
                ends == null ? request.id() : ends,
                () -> ErasurePosition.createForRequest(ends, inputs, scope, context));
    }

    @Override
    public void addTombstone(Erasure tombstone) {
        addErasure(
                tombstone,
                List.of(tombstone.positions(), tombstone.streamTimeMs()),
                () -> ErasurePosition.createForTombstone(tombstone, inputs, context));
    }

    private void addErasure(Erasure erasure, Object key, Supplier<ErasurePosition> position) {
        if (scope.hasTombstone(erasure)
                || partial.stream().anyMatch(entry -> entry.id().equals(erasure.id()))) {
            return;
        }
        if (!pending.containsKey(key)) {
            ErasurePosition created = position.get();
            pending.put(key, new Group(created, new ArrayList<>()));
            if (holdingPosition == null || ErasurePosition.HOLD_ORDER.compare(created, holdingPosition) < 0) {
                holdingPosition = created;
            }
        }
        pending.get(key).erasures().add(erasure);
        pendingSubjects = null;
    }

    @Override
    public List<Outcome> drainOutcomes() {
        List<Outcome> drained = List.copyOf(outcomes);
        outcomes.clear();
        return drained;
    }

    @Override
    public InputProgress saveField(InputProgress progress) {
        return new PartialErasures(partial).saveField(progress);
    }

    @Override
    public boolean isScanning() {
        return scanTimeMs != Long.MIN_VALUE && context.clock().getMonotonicMs() - scanTimeMs < SCAN_IDLE_MS;
    }

    boolean isActive() {
        return !pending.isEmpty() || !due.isEmpty();
    }

    /** Returns whether a new execution must repeat an erasure, because this one has no store for its tombstone. */
    boolean needsRestart() {
        return needsTombstoneStore;
    }

    /** Returns whether the task is at the position of an erasure that it cannot apply now, and so may run no step. */
    boolean isSuspended() {
        return needsTombstoneStore || (oversizedSinceMs >= 0 && !canCommitPages());
    }

    private boolean canCommitPages() {
        return context.queries().getFeatureLevel().isAtLeast(FeatureLevel.LEVEL_5);
    }

    @Nullable
    Stall findStall(long nowMs) {
        return oversizedSinceMs < 0 || canCommitPages()
                ? null
                : new Stall(
                        Stall.Cause.UPGRADE_PENDING,
                        "an erasure has too many entries for one commit, and needs feature level 5."
                                + " 'attest upgrade' shows what that waits for",
                        nowMs - oversizedSinceMs);
    }

    /** Returns the position beyond which no input may advance, or null. */
    @Nullable
    ErasurePosition findHoldingPosition() {
        return holdingPosition;
    }

    /**
     * Runs the {@code call} of the first record of {@code input}. If that record {@linkplain ErasurePosition#isOvertakenBy overtakes} an
     * erasure, the call waits at its first use of a subject's entry.
     */
    long runGuardedCall(InputRunner<?, ?> input, LongSupplier call) {
        ErasurePosition position = holdingPosition;
        if (position == null || !position.isFollowedBy(input)) {
            return call.getAsLong();
        }
        if (pendingSubjects == null) {
            pendingSubjects = new ErasureSubjects(
                    scope,
                    applicationId,
                    pending.values().stream()
                            .flatMap(group -> group.erasures().stream())
                            .toList());
        }
        for (StateLifecycle.Erasure<?> store : stores) {
            Predicate<byte[]> isErased = pendingSubjects.createKeyTest(store);
            scope.setKeyGuard(StoreLayout.getName(store.store()), key -> {
                if (mayBeErased(isErased, key)) {
                    throw new PendingAnswerException(
                            "an erasure, which follows a producer's open transaction in another input",
                            () -> !position.isOvertakenBy(input),
                            Stall.Cause.OPEN_INPUT_TRANSACTION);
                }
            });
        }
        try {
            return call.getAsLong();
        } finally {
            stores.forEach(store -> scope.setKeyGuard(StoreLayout.getName(store.store()), null));
        }
    }

    /** A lookup can have a key that no entry has, and that the application's function rejects. */
    private static boolean mayBeErased(Predicate<byte[]> isErased, byte[] key) {
        try {
            return isErased.test(key);
        } catch (RuntimeException e) {
            return true;
        }
    }

    /** Returns {@code selected}, or null if its first record is later than the stream time of a tombstone of other topics. */
    @Nullable
    InputRunner<?, ?> admitInput(InputRunner<?, ?> selected) {
        if (selected.getMode() == InputMode.PRIORITY) {
            return selected;
        }
        nextTimeMs = selected.getMode() == InputMode.UNTIMED
                ? Long.MIN_VALUE
                : selected.getChecks().getMergeTimeMs();
        return pending.values().stream().anyMatch(group -> group.position().precedesTime(nextTimeMs)) ? null : selected;
    }

    /** Returns the units of work, which are 0 unless an erasure is due. It precedes every other step of an active runner. */
    long runStep() {
        if (scan == null) {
            if (due.isEmpty() && !takeDueErasures()) {
                return 0;
            }
            if (stores.isEmpty()) {
                throw ProcessingException.createRefusal(
                        "an erasure has deleted only some of its entries, and this version of the application does not call"
                                + " addErasure(). Deploy the previous version until the erasure has ended");
            }
            scan = new ErasureScan(scope, stores, new ErasureSubjects(scope, applicationId, due));
        }
        if (scan.getEntryCount() > MAX_REPEATED_ENTRY_COUNT && scope.findTombstones() == null) {
            needsTombstoneStore = true;
            return 1;
        }
        if (!scan.isComplete() && scan.getMatchBytes() < (canCommitPages() ? PAGE_BYTES : MAX_SINGLE_COMMIT_BYTES)) {
            long units = scan.scanPage();
            scanTimeMs = scan.isComplete() ? scanTimeMs : context.clock().getMonotonicMs();
            return units;
        }
        return applyMatches(scan);
    }

    private boolean takeDueErasures() {
        List<Erasure> taken = new ArrayList<>();
        List<Erasure> tombstones = new ArrayList<>();
        for (Iterator<Group> groups = pending.values().iterator(); groups.hasNext(); ) {
            Group group = groups.next();
            if (group.position().precedesTime(nextTimeMs) || group.position().isReached()) {
                groups.remove();
                for (Erasure erasure : group.erasures()) {
                    Erasure entry = createTombstone(erasure, group.position());
                    taken.add(entry);
                    if (!erasure.positions().isEmpty()) {
                        tombstones.add(entry);
                    }
                }
            }
        }
        if (taken.isEmpty()) {
            return false;
        }
        due = taken;
        pendingSubjects = null;
        recorded = tombstones;
        holdingPosition = pending.values().stream()
                .map(Group::position)
                .min(ErasurePosition.HOLD_ORDER)
                .orElse(null);
        return true;
    }

    private Erasure createTombstone(Erasure erasure, ErasurePosition position) {
        return position.isRecorded()
                ? erasure
                : new Erasure(
                        erasure.id(),
                        erasure.subjectHash(),
                        getPositions(),
                        scope.getTime().getStreamTimeMs(),
                        erasure.applicationId());
    }

    /** Stages the deletions that {@code current} has found, and the tombstones if it is complete. Returns the units of work. */
    private long applyMatches(ErasureScan current) {
        Map<Boolean, List<Erasure>> byTombstone = due.stream()
                .collect(Collectors.partitioningBy(
                        entry -> current.hasMatched(entry.subjectHash()) || recorded.contains(entry)));
        List<Erasure> applied = byTombstone.getOrDefault(true, List.of());
        ErasureTombstones tombstones = scope.findTombstones();
        if (!applied.isEmpty() && tombstones == null) {
            needsTombstoneStore = true;
            return 1;
        }
        if (!current.isComplete() && !canCommitPages()) {
            oversizedSinceMs = context.clock().getMonotonicMs();
            return 1;
        }
        long units = 1L + current.deleteMatches();
        if (!current.isComplete()) {
            partial = applied;
            return units;
        }
        for (Erasure entry : applied) {
            scope.getTransaction().begin();
            Objects.requireNonNull(tombstones).addTombstone(entry);
            scope.getTransaction().commit();
            outcomes.add(new Outcome(entry.id(), Optional.of(entry)));
        }
        byTombstone
                .getOrDefault(false, List.of())
                .forEach(entry -> outcomes.add(new Outcome(entry.id(), Optional.empty())));
        due = List.of();
        partial = List.of();
        scan = null;
        return units;
    }

    /** A priority input has no index in the order of a replay. Its processor can ask whether a subject is erased. */
    private SortedMap<String, Erasure.Position> getPositions() {
        SortedMap<String, Erasure.Position> positions = new TreeMap<>();
        for (InputRunner<?, ?> input : inputs) {
            if (input.getMode() != InputMode.PRIORITY) {
                positions.put(
                        input.getName(),
                        new Erasure.Position(
                                ErasurePosition.getTopicId(input, context),
                                Math.max(0, input.getQueue().getPosition().offset())));
            }
        }
        return positions;
    }
}

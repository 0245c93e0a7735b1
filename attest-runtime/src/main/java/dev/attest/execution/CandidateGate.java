package dev.attest.execution;

import dev.attest.api.Partitioner;
import dev.attest.api.TransientException;
import dev.attest.program.PartitionerCandidates;
import dev.attest.runtime.Stall;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets a key get state in this task only if every candidate of the application puts it here. The candidates only shrink
 * and one always remains, so no two tasks admit the same key ({@code journal/unlearned-partitioner.md}).
 */
final class CandidateGate {
    private static final String ATTRIBUTE_NAME = "unverified-partitioner";

    private final PartitionerCandidates candidates;
    private final Partitioner configured;
    private final TaskScope scope;
    private final BooleanSupplier pollOwnSeed;

    /** The partitioner with which the task has run while no candidate vouched for its state. It outlasts the control topic. */
    private @Nullable Partitioner unverified;

    /** {@code pollOwnSeed} returns whether the candidates reflect this task's state. */
    CandidateGate(
            PartitionerCandidates candidates,
            Partitioner configured,
            TaskScope scope,
            BooleanSupplier pollOwnSeed,
            Map<String, String> attributes) {
        String committed = attributes.get(ATTRIBUTE_NAME);
        unverified = committed == null ? null : Partitioner.valueOf(committed);
        this.candidates = configured == Partitioner.ANY ? PartitionerCandidates.UNCHECKED : candidates;
        this.configured = configured;
        this.scope = scope;
        this.pollOwnSeed = pollOwnSeed;
    }

    boolean isEnforced() {
        return !candidates.getHashes().isEmpty();
    }

    /** Returns if {@code key} may get state. Otherwise the current call waits or fails. */
    void admitKey(byte[] key) {
        if (isRoutedHereByAll(candidates.getHashes(), key)) {
            return;
        }
        if (configured != Partitioner.LEARNED) {
            checkNamedPartitioner();
        }
        List<Partitioner> hashes = requireSeededHashes();
        List<Partitioner> keyHashes = requireKeyHashes(hashes, key);
        if (keyHashes.size() < hashes.size()) {
            candidates.requestRestriction(keyHashes);
            throw beginWait(
                    "the removal of a partitioner on the control topic",
                    () -> {
                        boolean hasChanged = !candidates.getHashes().equals(hashes)
                                || candidates.pollUnseededTask().isPresent();
                        if (!hasChanged) {
                            candidates.requestRestriction(keyHashes);
                        }
                        return hasChanged;
                    },
                    Stall.Cause.INPUT_UNREACHABLE);
        }
    }

    /** Fails the current call if no candidate puts {@code key} here. It removes no candidate. */
    void checkKey(byte[] key) {
        var unused = requireKeyHashes(requireSeededHashes(), key);
    }

    /** Fails the current call if the state fits another hash than the named one, which then may decide on no key. */
    void checkNamedPartitioner() {
        List<Partitioner> hashes = candidates.getHashes();
        if (!hashes.isEmpty() && (unverified != null || !hashes.equals(List.of(configured)))) {
            hashes = requireSeededHashes();
        }
        if (fitsNoCandidate() && unverified != null && unverified != configured) {
            throw failCall("partitioner " + configured
                    + " is refused: the state fits no hash, and has been written with another value. Restart the workers with --partitioner "
                    + unverified);
        }
        if (!hashes.isEmpty() && !hashes.contains(configured)) {
            throw failCall("partitioner " + configured
                    + " is refused: the state has keys that it puts in other partitions. Restart the workers with --partitioner "
                    + hashes.get(0) + ", or with --partitioner any");
        }
    }

    private boolean fitsNoCandidate() {
        return !candidates.equals(PartitionerCandidates.UNCHECKED) && !isEnforced();
    }

    void saveAttribute(Map<String, String> attributes) {
        if (configured == Partitioner.ANY || (unverified == null && fitsNoCandidate())) {
            unverified = configured;
        } else if (unverified != null
                && isEnforced()
                && candidates.pollUnseededTask().isEmpty()) {
            unverified = null;
        }
        attributes.compute(ATTRIBUTE_NAME, (name, previous) -> unverified == null ? null : unverified.name());
    }

    private boolean isRoutedHereByAll(List<Partitioner> hashes, byte[] key) {
        for (int index = 0; index < hashes.size(); index++) {
            if (!isRoutedHere(hashes.get(index), key)) {
                return false;
            }
        }
        return true;
    }

    private boolean isRoutedHere(Partitioner hash, byte[] key) {
        return hash.selectPartition(key, scope.getTaskCount()) == scope.getPartition();
    }

    /** Returns those of {@code hashes} that put {@code key} here, which must not remove the last one. */
    private List<Partitioner> requireKeyHashes(List<Partitioner> hashes, byte[] key) {
        List<Partitioner> keyHashes =
                hashes.stream().filter(hash -> isRoutedHere(hash, key)).toList();
        if (keyHashes.isEmpty() && !hashes.isEmpty()) {
            Partitioner hash = hashes.get(0);
            throw failCall(
                    "the record is misrouted: all keys of the application agree with partitioner " + hash
                            + ", which puts its key in partition " + hash.selectPartition(key, scope.getTaskCount())
                            + ". Fix its producer, and restart the workers with --partitioner " + hash
                            + " to reject such records, or with --partitioner any to accept them, as a custom partitioner needs");
        }
        return keyHashes;
    }

    /** Returns the candidates once they reflect the state of every task. */
    private List<Partitioner> requireSeededHashes() {
        if (!pollOwnSeed.getAsBoolean()) {
            throw beginWait(
                    "this task to report which partitioners fit its state", pollOwnSeed, Stall.Cause.INPUT_UNREACHABLE);
        }
        OptionalInt unseeded = candidates.pollUnseededTask();
        List<Partitioner> hashes = candidates.getHashes();
        if (unseeded.isPresent() && !hashes.isEmpty()) {
            throw beginWait(
                    "task " + unseeded.getAsInt() + " to run and report which partitioners fit its state",
                    () -> !candidates.pollUnseededTask().equals(unseeded)
                            || !candidates.getHashes().equals(hashes),
                    Stall.Cause.PARTITIONER_PENDING);
        }
        return hashes;
    }

    private RuntimeException beginWait(String subject, BooleanSupplier isAnswered, Stall.Cause cause) {
        return scope.getTransaction().interruptCall(new PendingAnswerException(subject, isAnswered, cause));
    }

    private RuntimeException failCall(String message) {
        return scope.getTransaction().interruptCall(new TransientException(message));
    }
}

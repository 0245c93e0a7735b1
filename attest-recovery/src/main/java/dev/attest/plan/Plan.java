package dev.attest.plan;

import dev.attest.store.io.RecordCodec;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.apache.commons.codec.digest.DigestUtils;

/**
 * What a command would change, and what that loses or repeats.
 *
 * @param observations the facts on which the plan depends, such as topic IDs and commit hashes, by name
 * @param unacceptedLosses those {@code losses} that no option of the command accepts
 * @param refusals why the steps leave a part of the request undone
 */
public record Plan(
        SortedMap<String, String> observations,
        List<Step> steps,
        List<Loss> losses,
        List<Loss> unacceptedLosses,
        List<String> refusals) {
    private static final int HASH_BYTES = 8;
    private static final RecordCodec<HashInput> HASH_CODEC = new RecordCodec<>(HashInput.class);

    private record HashInput(SortedMap<String, String> observations, List<Loss> losses) {}

    /** One change. {@code description} is an imperative phrase. After an interruption, a new plan has what is left. */
    public record Step(String description, Runnable change) {}

    /** Returns the hash of the observations and the losses, by which an operator accepts this plan and no other. */
    public String computeHash() {
        // Concurrent audits end in any order.
        List<Loss> sortedLosses =
                losses.stream().sorted(Comparator.comparing(Loss::toString)).toList();
        return HexFormat.of()
                .formatHex(
                        DigestUtils.sha256(HASH_CODEC.encode(new HashInput(observations, sortedLosses))),
                        0,
                        HASH_BYTES);
    }

    /** Throws {@link RefusalException} unless {@link #refusals} is empty. */
    public void throwRefusals() {
        if (!refusals.isEmpty()) {
            throw new RefusalException(String.join("\n", refusals));
        }
    }

    public boolean needsAcceptance() {
        return !unacceptedLosses.isEmpty();
    }

    public boolean isEmpty() {
        return steps.isEmpty() && losses.isEmpty() && refusals.isEmpty();
    }

    public List<String> formatLines() {
        List<String> lines = new ArrayList<>();
        steps.forEach(step -> lines.add("Would " + step.description()));
        losses.forEach(loss -> lines.add(loss.toString()));
        refusals.forEach(refusal -> lines.add("Refused: " + refusal));
        if (needsAcceptance()) {
            lines.add("This plan needs --accept " + computeHash());
        }
        return lines;
    }

    /** Collects a plan. */
    public static final class Builder {
        private final SortedMap<String, String> observations = new TreeMap<>();
        private final List<Step> steps = new ArrayList<>();
        private final Set<Loss> losses = new LinkedHashSet<>();
        private final Set<Loss> unacceptedLosses = new LinkedHashSet<>();
        private final List<String> refusals = new ArrayList<>();

        /** The text of {@code value} must depend on no clock and no growing end offset. */
        public void addObservation(String name, Object value) {
            observations.put(name, value.toString());
        }

        public void addStep(String description, Runnable change) {
            steps.add(new Step(description, change));
        }

        /** {@code isAccepted} states that an option of the command accepts {@code loss}, which is printed nevertheless. */
        public void addLoss(Loss loss, boolean isAccepted) {
            losses.add(loss);
            if (!isAccepted) {
                unacceptedLosses.add(loss);
            }
        }

        public void addRefusal(String reason) {
            refusals.add(reason);
        }

        public Plan build() {
            return new Plan(
                    new TreeMap<>(observations),
                    List.copyOf(steps),
                    List.copyOf(losses),
                    List.copyOf(unacceptedLosses),
                    List.copyOf(refusals));
        }
    }
}

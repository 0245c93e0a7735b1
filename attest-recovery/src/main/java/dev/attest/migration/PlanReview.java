package dev.attest.migration;

import dev.attest.config.ConfigurationException;
import java.io.PrintWriter;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.codec.digest.DigestUtils;

/** Collects the losses of a cut-over's next step, and refuses that step until the operator has accepted their hash. */
final class PlanReview {
    private record Finding(Risk risk, String description) {}

    private static final int HASH_LENGTH = 16;

    private final CutoverRequest request;
    private final String planId;
    private final PrintWriter output;
    private final Set<Finding> pending = new LinkedHashSet<>();
    private final Set<Finding> accepted = new HashSet<>();

    PlanReview(
            CutoverRequest request,
            TopicView importTopic,
            TopicView input,
            List<SnapshotPosition> positions,
            PrintWriter output) {
        this.request = request;
        this.output = output;
        planId = computeHash(importTopic.id() + " " + input.id() + " "
                + positions.stream().map(SnapshotPosition::nextOffset).toList());
    }

    /** Joins {@code findings} and their {@code remedy} as sentences. Returns nothing without a finding. */
    static Optional<String> joinFindings(Stream<String> findings, String remedy) {
        return Optional.of(findings.collect(Collectors.joining(".\n  ")))
                .filter(text -> !text.isEmpty())
                .map(text -> text + ".\n  " + remedy);
    }

    /** Is equal for all runs that start the same application at the same positions. */
    String getPlanId() {
        return planId;
    }

    boolean isWaived(Risk risk) {
        return request.waivedRisks().contains(risk);
    }

    /** Does not call {@code search} for a waived risk, because its evidence can be unreadable. */
    Optional<String> findLoss(Risk risk, Supplier<Optional<String>> search) {
        return isWaived(risk) ? Optional.empty() : search.get();
    }

    void checkRisk(Risk risk, Supplier<Optional<String>> search) {
        findLoss(risk, search).ifPresent(description -> addLoss(risk, description));
    }

    void addLoss(Risk risk, String description) {
        Finding finding = new Finding(risk, description);
        if (!isWaived(risk) && !accepted.contains(finding)) {
            pending.add(finding);
        }
    }

    /** Throws a usage error unless the losses since the last step are accepted. */
    void requireAcceptance() {
        reviewLosses(ConfigurationException::new);
    }

    /** Like {@link #requireAcceptance()}, but reports a failed check. */
    void requireEqualResults() {
        reviewLosses(IllegalStateException::new);
    }

    private void reviewLosses(Function<String, RuntimeException> refusal) {
        if (pending.isEmpty()) {
            return;
        }
        String losses =
                pending.stream().map(loss -> "- " + loss.description() + ".\n").collect(Collectors.joining());
        String hash = computeHash(planId + losses);
        if (!request.acceptedHashes().contains(hash)) {
            throw refusal.apply("The cut-over has these risks:\n" + losses + "To accept exactly these, add --accept "
                    + hash + ". To omit every check of their kind, add "
                    + pending.stream()
                            .map(Finding::risk)
                            .distinct()
                            .sorted()
                            .map(Risk::getOption)
                            .collect(Collectors.joining(" ")));
        }
        output.print("Accepted by --accept " + hash + ":\n" + losses);
        accepted.addAll(pending);
        pending.clear();
    }

    private static String computeHash(String text) {
        return DigestUtils.sha256Hex(text).substring(0, HASH_LENGTH);
    }
}

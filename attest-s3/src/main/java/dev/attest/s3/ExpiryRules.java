package dev.attest.s3;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import software.amazon.awssdk.services.s3.model.ExpirationStatus;
import software.amazon.awssdk.services.s3.model.LifecycleRule;
import software.amazon.awssdk.services.s3.model.LifecycleRuleFilter;
import software.amazon.awssdk.services.s3.model.TransitionStorageClass;

/** Finds the lifecycle rules of a bucket that would take objects away. An old object can be part of the latest snapshot. */
final class ExpiryRules {
    private static final Set<TransitionStorageClass> OFFLINE_CLASSES =
            Set.of(TransitionStorageClass.GLACIER, TransitionStorageClass.DEEP_ARCHIVE);

    private ExpiryRules() {}

    /** Returns the IDs of the rules that delete or archive an object without tags below {@code prefix}. */
    static List<String> findCoveringRules(List<LifecycleRule> rules, String prefix) {
        return rules.stream()
                .filter(rule -> rule.status() == ExpirationStatus.ENABLED && isRemoving(rule) && covers(rule, prefix))
                .map(rule -> String.valueOf(rule.id()))
                .toList();
    }

    private static boolean isRemoving(LifecycleRule rule) {
        return (rule.expiration() != null
                        && (rule.expiration().days() != null
                                || rule.expiration().date() != null))
                || rule.transitions().stream().anyMatch(move -> OFFLINE_CLASSES.contains(move.storageClass()));
    }

    @SuppressWarnings("deprecation") // A rule of the first API version has a prefix instead of a filter.
    private static boolean covers(LifecycleRule rule, String prefix) {
        LifecycleRuleFilter filter = rule.filter();
        if (filter != null
                && (filter.tag() != null
                        || (filter.and() != null && !filter.and().tags().isEmpty()))) {
            return false;
        }
        String rulePrefix = Objects.requireNonNullElse(
                filter == null
                        ? rule.prefix()
                        : filter.and() == null ? filter.prefix() : filter.and().prefix(),
                "");
        return prefix.startsWith(rulePrefix) || rulePrefix.startsWith(prefix);
    }
}

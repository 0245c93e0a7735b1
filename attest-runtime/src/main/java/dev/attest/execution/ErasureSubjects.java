package dev.attest.execution;

import dev.attest.api.KeyValueSpec;
import dev.attest.api.StateLifecycle;
import dev.attest.program.Erasure;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Recognizes the keys of some erasures' subjects. Its methods call user code. */
final class ErasureSubjects {
    private final TaskScope scope;
    private final Set<String> applicationIds;
    private final Set<String> subjectHashes;
    private final Set<String> matchedHashes = new HashSet<>();

    /** Adjacent keys often have one subject. */
    private byte @Nullable [] lastSubject;

    private boolean isLastSubjectErased;

    ErasureSubjects(TaskScope scope, String applicationId, List<Erasure> erasures) {
        this.scope = scope;
        applicationIds = erasures.stream()
                .map(erasure -> erasure.applicationId().orElse(applicationId))
                .collect(Collectors.toSet());
        subjectHashes = erasures.stream().map(Erasure::subjectHash).collect(Collectors.toSet());
    }

    /** Returns the test of the stored keys of {@code erasable}. */
    <K> Predicate<byte[]> createKeyTest(StateLifecycle.Erasure<K> erasable) {
        StoreCodec<K> keys = scope.getStores().bind(erasable.store(), erasable.keySerde());
        return key -> {
            byte[] subject = erasable.toSubject()
                    .apply(keys.decode(
                            erasable.store() instanceof KeyValueSpec ? key.clone() : TimePrefix.getPayload(key)));
            return subject != null && isErased(subject);
        };
    }

    private boolean isErased(byte[] subject) {
        if (!Arrays.equals(subject, lastSubject)) {
            lastSubject = subject.clone();
            isLastSubjectErased = false;
            for (String applicationId : applicationIds) {
                String hash = Erasure.hashSubject(applicationId, subject);
                if (subjectHashes.contains(hash)) {
                    matchedHashes.add(hash);
                    isLastSubjectErased = true;
                }
            }
        }
        return isLastSubjectErased;
    }

    /** Returns whether a key test has found that subject. */
    boolean hasMatched(String subjectHash) {
        return matchedHashes.contains(subjectHash);
    }
}

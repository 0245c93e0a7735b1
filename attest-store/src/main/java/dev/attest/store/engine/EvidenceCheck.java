package dev.attest.store.engine;

import dev.attest.store.Evidence;
import dev.attest.store.TaskIdentity;
import dev.attest.store.error.CorruptionException;
import dev.attest.store.error.UnsupportedFormatException;
import java.util.function.Consumer;
import java.util.function.Function;

/** Turns the content of a task directory into {@link Evidence}. Changes no file. */
final class EvidenceCheck {
    static final Evidence NO_MANIFEST = new Evidence(Evidence.Kind.ABSENT, "no manifest");

    private EvidenceCheck() {}

    /**
     * Reads the manifest and, if it belongs to the task, passes it to {@code loader}, which opens its files.
     *
     * @param expectedIdentity maps the identity in the manifest to the one that it must equal
     */
    static Evidence checkDirectory(
            TaskDirectory directory, Function<TaskIdentity, TaskIdentity> expectedIdentity, Consumer<Manifest> loader) {
        try {
            Manifest manifest = directory.readManifest();
            if (manifest == null) {
                return NO_MANIFEST;
            }
            TaskIdentity actual = manifest.identity();
            TaskIdentity expected = expectedIdentity.apply(actual);
            if (!actual.clusterId().equals(expected.clusterId())) {
                return describeMismatch(Evidence.Kind.FOREIGN, "cluster ID", actual.clusterId(), expected.clusterId());
            }
            if (!actual.changelogTopicId().equals(expected.changelogTopicId())) {
                return describeMismatch(
                        Evidence.Kind.FOREIGN,
                        "changelog topic ID",
                        actual.changelogTopicId(),
                        expected.changelogTopicId());
            }
            if (actual.partition() != expected.partition()) {
                return describeMismatch(Evidence.Kind.DAMAGED, "partition", actual.partition(), expected.partition());
            }
            loader.accept(manifest);
            return new Evidence(
                    Evidence.Kind.INTACT,
                    "%d files hold commit %d with hash %s"
                            .formatted(
                                    manifest.listFiles().size(),
                                    manifest.getCommit().header().sequence(),
                                    manifest.getCommit().header().hash()));
        } catch (CorruptionException e) {
            return new Evidence(Evidence.Kind.DAMAGED, String.valueOf(e.getMessage()));
        } catch (UnsupportedFormatException e) {
            return new Evidence(Evidence.Kind.FOREIGN, String.valueOf(e.getMessage()));
        }
    }

    private static Evidence describeMismatch(Evidence.Kind kind, String field, Object actual, Object expected) {
        return new Evidence(kind, Manifest.FILE_NAME + " has " + field + " " + actual + ", expected " + expected);
    }
}

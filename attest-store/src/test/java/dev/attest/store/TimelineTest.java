package dev.attest.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.store.Timeline.Relation;
import dev.attest.store.commit.CommitRecordDecoder;
import dev.attest.store.commit.MetadataCommits;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class TimelineTest {
    private final CommitHeader root = startTimeline(null, 1);

    @Test
    void commitsOfOneLineageAreOrdered() {
        CommitHeader child = createCommit(root, root.progress());
        CommitHeader later = startTimeline(startTimeline(child, 2), 3);

        assertThat(Timeline.compareCommits(root, root)).isEqualTo(Relation.SAME);
        assertThat(Timeline.compareCommits(root, child)).isEqualTo(Relation.ANCESTOR);
        assertThat(Timeline.compareCommits(child, later)).isEqualTo(Relation.ANCESTOR);
        assertThat(Timeline.compareCommits(later, root)).isEqualTo(Relation.DESCENDANT);
    }

    @Test
    void lostTailIsUnrelatedToTheTimelineThatReplacedIt() {
        CommitHeader lost = createCommit(root, root.progress());
        CommitHeader current = startTimeline(startTimeline(root, 2), 3);

        assertThat(Timeline.compareCommits(lost, current)).isEqualTo(Relation.UNRELATED);
        assertThat(Timeline.compareCommits(startTimeline(root, 4), current)).isEqualTo(Relation.UNRELATED);
    }

    @Test
    void relationBeyondTheRecordedAncestorsIsUnknown() {
        CommitHeader last = root;
        for (int index = 0; index < Timeline.MAX_ANCESTOR_COUNT; index++) {
            last = startTimeline(last, 2 + index);
        }

        assertThat(Timeline.compareCommits(root, last)).isEqualTo(Relation.ANCESTOR);
        assertThat(Timeline.compareCommits(root, startTimeline(last, -1))).isEqualTo(Relation.UNKNOWN);
        assertThat(Timeline.compareCommits(createCommit(null, InputProgress.INITIAL), root))
                .isEqualTo(Relation.UNKNOWN);
    }

    private static CommitHeader startTimeline(@Nullable CommitHeader parent, long id) {
        return createCommit(parent, InputProgress.INITIAL.withField(Timeline.FIELD, Timeline.startAfter(parent, id)));
    }

    /** Returns the header that a reader decodes. */
    private static CommitHeader createCommit(@Nullable CommitHeader parent, InputProgress progress) {
        CommitRecord record = MetadataCommits.createProgressCommit(
                new CommitChain(parent, 0, new UUID(0, 0), 0, FormatVersion.V2), progress);
        return Objects.requireNonNull(new CommitRecordDecoder()
                        .addPart(0, record.encodeParts(1 << 20).get(0)))
                .record()
                .getHeader();
    }
}

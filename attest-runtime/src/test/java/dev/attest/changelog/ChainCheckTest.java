package dev.attest.changelog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.store.CommitHash;
import dev.attest.store.CommitHeader;
import dev.attest.store.CommitPoint;
import dev.attest.store.CommitRecord;
import dev.attest.store.CommittedRecord;
import dev.attest.store.InputProgress;
import dev.attest.store.RebuildStart;
import dev.attest.store.StoreDefinition;
import java.util.List;
import java.util.UUID;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

class ChainCheckTest {
    private record HeaderOnly(CommitHeader header) implements CommitRecord {
        @Override
        public List<StoreDefinition> listStores() {
            return List.of();
        }

        @Override
        public CommitHeader getHeader() {
            return header;
        }

        @Override
        public List<byte[]> encodeParts(int maxPartBytes) {
            return List.of();
        }
    }

    private static final CommittedRecord ANCHOR = createCommit(5, 50, 40, 100);

    private final ChainCheck chain = new ChainCheck(
            new TopicPartition("changelog", 0), new CommitPoint(ANCHOR.record().getHeader(), ANCHOR.offset()));

    @Test
    void skipsTheAnchorAndAcceptsItsDescendants() {
        assertThat(chain.accept(ANCHOR)).isFalse();
        assertThat(chain.accept(createCommit(6, 60, 50, 102))).isTrue();
        assertThat(chain.accept(createCommit(7, 70, 60, 110))).isTrue();
        chain.checkAnchored();
    }

    @Test
    void refusesAnotherHashAtTheAnchorOffset() {
        assertThatThrownBy(() -> chain.accept(createCommit(5, 51, 40, 100)))
                .isInstanceOf(LogDamageException.class)
                .hasMessageContaining("instead");
    }

    @Test
    void refusesALogWithoutTheAnchor() {
        assertThatThrownBy(chain::checkAnchored)
                .isInstanceOf(LogDamageException.class)
                .hasMessageContaining("no commit there");
    }

    @Test
    void refusesAForkAndAGap() {
        chain.accept(ANCHOR);
        assertThatThrownBy(() -> chain.accept(createCommit(6, 60, 51, 102))).hasMessageContaining("forks or has a gap");
        assertThatThrownBy(() -> chain.accept(createCommit(7, 70, 50, 102))).hasMessageContaining("forks or has a gap");
    }

    private static CommittedRecord createCommit(long sequence, long hash, long parentHash, long offset) {
        return new CommittedRecord(
                new HeaderOnly(new CommitHeader(
                        sequence,
                        new CommitHash(0, hash),
                        new CommitHash(0, parentHash),
                        new UUID(0, 0),
                        0,
                        InputProgress.INITIAL,
                        new RebuildStart(1, 0))),
                offset);
    }
}

package dev.attest.store.set;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.attest.store.FormatVersion;
import dev.attest.store.WindowedSetBuffer;
import dev.attest.store.error.CorruptionException;
import dev.attest.store.io.BlockFile;
import dev.attest.store.io.BlockFileWriter;
import dev.attest.store.io.ByteReader;
import dev.attest.store.io.ByteWriter;
import dev.attest.store.set.SetFixture.Section;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** Bad arguments, and damage that the checksums of files and commit records would not show. */
class SetCorruptionTest {
    private static final int ID_COUNT = 300;

    private final SetFixture fixture = new SetFixture(1000);

    @Test
    void aPairOrTimestampBeyondTheLimitIsRefusedAndChangesNothing() {
        WindowedSetBuffer buffer = fixture.getBuffer();
        buffer.prefetch(new byte[1], new byte[4000]);

        assertThatThrownBy(() -> buffer.contains(new byte[1], new byte[4000], 0))
                .isInstanceOf(IllegalArgumentException.class);
        assertThatThrownBy(() -> buffer.add(new byte[4000], new byte[1], 0)).hasMessageContaining("at most 4000 bytes");
        assertThatThrownBy(() -> buffer.add(new byte[1], new byte[1], -1)).hasMessageContaining("timestampSeconds");
        assertThat(fixture.table.getOpenBytes()).isZero();
    }

    @Test
    void theLargestPairAndTheWidestTimestampRangeSurviveAFlush() {
        fixture.openBuffer(Long.MAX_VALUE);
        fixture.getBuffer().add(new byte[1], new byte[3999], 0);
        fixture.getBuffer().add(new byte[4000], new byte[0], SetState.MAX_TIMESTAMP);
        fixture.commit(SetState.MAX_TIMESTAMP);
        fixture.checkpoint();
        fixture.restart();

        assertThat(fixture.getBuffer().contains(new byte[1], new byte[3999], SetState.MAX_TIMESTAMP))
                .isTrue();
        assertThat(fixture.getBuffer().contains(new byte[4000], new byte[0], SetState.MAX_TIMESTAMP))
                .isTrue();
    }

    @Test
    void everyChangedBitOfASectionIsDetected() {
        addIds(0, 3);
        fixture.commit(500);
        addIds(3, 9);
        Section section = fixture.seal(500);
        for (int bit = 0; bit < 8 * section.bytes().length; bit++) {
            byte[] bytes = section.bytes().clone();
            bytes[bit / 8] ^= (byte) (1 << (bit % 8));
            fixture.rebuild(fixture.changelog);

            Throwable failure = catchThrowable(
                    () -> fixture.table.apply(section.commit(), section.definition(), new ByteReader(bytes), false));
            if (failure == null) {
                assertThat(fixture.table.computeDigest()).as("bit %d", bit).isNotEqualTo(section.digest());
            } else {
                assertThat(failure).as("bit %d", bit).isInstanceOf(CorruptionException.class);
            }
        }
    }

    @Test
    void aSkippedCommitIsDetected() {
        for (int commit = 0; commit < 3; commit++) {
            addIds(commit, commit + 1);
            fixture.commit(500);
        }

        assertThatThrownBy(() -> fixture.rebuild(List.of(fixture.changelog.get(0), fixture.changelog.get(2))))
                .isInstanceOf(CorruptionException.class)
                .hasMessageContaining("has 2 entries");
    }

    @Test
    void aRunWithValidChecksumsAndChangedContentFailsTheAuditOrAnswersCorrectly() {
        addIds(0, ID_COUNT);
        fixture.commit(500);
        fixture.checkpoint();
        ByteWriter manifest = new ByteWriter(0);
        fixture.table.writeManifest(manifest, FormatVersion.V2);
        BlockFile original = fixture.table.getFiles().get(0);
        byte[] payload = original.read(0, (int) original.getLength()).readBytes((int) original.getLength());
        Random random = new Random(1);
        int detectedCount = 0;
        for (int attempt = 0; attempt < 1500; attempt++) {
            byte[] changed = payload.clone();
            changed[attempt < 300 ? changed.length - 1 - attempt : random.nextInt(changed.length)] ^=
                    (byte) (1 << random.nextInt(8));
            BlockFileWriter writer = fixture.createFile();
            writer.write(changed, 0, changed.length);
            fixture.open(manifest, List.of(writer.finish()));

            Throwable failure = catchThrowable(fixture.table::verifyContent);
            if (failure != null) {
                assertThat(failure).isInstanceOf(CorruptionException.class);
                detectedCount++;
                continue;
            }
            for (int id = 0; id < ID_COUNT; id += 3) {
                assertThat(fixture.table.getCommittedReader().contains(createKey(id), createId(id), 500))
                        .isTrue();
            }
        }
        assertThat(detectedCount).isGreaterThan(700);
    }

    private void addIds(int from, int to) {
        for (int id = from; id < to; id++) {
            fixture.getBuffer().add(createKey(id), createId(id), id + 1);
        }
    }

    private static byte[] createKey(int id) {
        return ("m" + id % 70).getBytes(US_ASCII);
    }

    private static byte[] createId(int id) {
        return (id % 2 == 0 ? new UUID(id, id).toString() : "order-" + id).getBytes(US_ASCII);
    }
}

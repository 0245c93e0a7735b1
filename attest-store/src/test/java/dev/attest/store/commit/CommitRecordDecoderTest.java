package dev.attest.store.commit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.attest.store.CommitChain;
import dev.attest.store.CommitRecord;
import dev.attest.store.FormatVersion;
import dev.attest.store.InputPosition;
import dev.attest.store.InputProgress;
import dev.attest.store.error.CorruptionException;
import dev.attest.store.error.UnsupportedFormatException;
import dev.attest.store.io.ByteWriter;
import dev.attest.store.io.TaggedFields;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CommitRecordDecoderTest {
    private static final InputProgress PROGRESS =
            new InputProgress(new TreeMap<>(Map.of("payments", new InputPosition(12, -1))), 34);
    private static final CommitRecord RECORD =
            MetadataCommits.createProgressCommit(new CommitChain(null, 0, new UUID(1, 2), 3), PROGRESS);

    private final CommitRecordDecoder decoder = new CommitRecordDecoder();

    @Test
    void joinsPartsOfAnySizeAndSkipsAnIncompleteFirstRecord() {
        for (int maxPartBytes = 12; maxPartBytes < 100; maxPartBytes++) {
            List<byte[]> parts = RECORD.encodeParts(maxPartBytes);
            CommitRecordDecoder reader = new CommitRecordDecoder();
            parts.stream()
                    .skip(1)
                    .forEach(part -> assertThat(reader.addPart(0, part)).isNull());
            CommitRecordDecoder.Decoded decoded = null;
            for (int index = 0; index < parts.size(); index++) {
                assertThat(parts.get(index).length).isLessThanOrEqualTo(maxPartBytes);
                decoded = reader.addPart(100 + index, parts.get(index));
            }
            assertThat(decoded.offset()).isEqualTo(100);
            assertThat(decoded.record().getHeader()).isEqualTo(RECORD.getHeader());
            assertThat(decoded.record().getHeader().progress()).isEqualTo(PROGRESS);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void refusesAPartOutOfOrder(int index) {
        List<byte[]> parts = RECORD.encodeParts(30);
        decoder.addPart(0, parts.get(0));
        assertThatThrownBy(() -> decoder.addPart(1, parts.get(index)))
                .isInstanceOf(CorruptionException.class)
                .hasMessageContaining("expected part 1");
    }

    @Test
    void hashCoversEveryByteOfTheBody() {
        for (int index = 3; index < RECORD.encodeParts(1000).get(0).length; index++) {
            byte[] part = RECORD.encodeParts(1000).get(0);
            part[index]++;
            assertThatThrownBy(() -> decoder.addPart(0, part))
                    .isInstanceOf(CorruptionException.class)
                    .hasMessageContaining("hash");
        }
    }

    @Test
    void newerVersionIsUnsupported() {
        assertThatThrownBy(() -> decoder.addPart(0, new byte[] {3, 0, 0}))
                .isInstanceOf(UnsupportedFormatException.class);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void unknownTaggedFieldIsSkippedUnlessItIsRequired(boolean isRequired) {
        byte[] original = MetadataCommits.createProgressCommit(
                        new CommitChain(null, 0, new UUID(1, 2), 3, FormatVersion.V2), PROGRESS)
                .encodeParts(1000)
                .get(0);
        ByteWriter part = new ByteWriter(256);
        part.writeBytes(original, 0, original.length - 1 - Integer.BYTES);
        TaggedFields.EMPTY
                .withField(new TaggedFields.Tag(40, isRequired), value -> value.writeLong(1))
                .writeTo(part);
        part.writeInt((int) Hashing.xxh3_128(2)
                .hashBytesTo128Bits(part.getArray(), 3, part.getLength() - 3)
                .getLeastSignificantBits());

        if (isRequired) {
            assertThatThrownBy(() -> decoder.addPart(0, part.toByteArray()))
                    .isInstanceOf(UnsupportedFormatException.class);
        } else {
            assertThat(decoder.addPart(0, part.toByteArray())
                            .record()
                            .getHeader()
                            .progress())
                    .isEqualTo(PROGRESS);
        }
    }

    @Test
    void textOfAnotherProducerIsDamage() {
        assertThatThrownBy(() -> decoder.addPart(0, new byte[] {'{', '}'})).isInstanceOf(CorruptionException.class);
    }
}

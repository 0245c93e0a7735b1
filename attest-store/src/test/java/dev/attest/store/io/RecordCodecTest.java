package dev.attest.store.io;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.store.error.CorruptionException;
import java.time.DayOfWeek;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class RecordCodecTest {
    private record Range(int partition, long offset) {}

    private record ExtendedRange(int partition, long offset, String topic) {}

    private record Sample(
            boolean isSet,
            UUID id,
            DayOfWeek day,
            List<Range> ranges,
            SortedMap<String, Long> counts,
            Optional<String> note) {}

    private final RecordCodec<Sample> codec = new RecordCodec<>(Sample.class);
    private final Sample sample = new Sample(
            true,
            new UUID(1, -2),
            DayOfWeek.FRIDAY,
            List.of(new Range(-1, Long.MIN_VALUE), new Range(7, 300)),
            new TreeMap<>(Map.of("a", 1L, "b", 2L)),
            Optional.of("note"));

    @Test
    void decodingRestoresEveryComponent() {
        assertThat(codec.decode(codec.encode(sample))).isEqualTo(sample);
    }

    @Test
    void readerSkipsAppendedComponents() {
        byte[] bytes = new RecordCodec<>(ExtendedRange.class).encode(new ExtendedRange(1, -2, "t"));

        assertThat(HexFormat.of().formatHex(bytes)).isEqualTo("0402030174");
        assertThat(new RecordCodec<>(Range.class).decode(bytes)).isEqualTo(new Range(1, -2));
    }

    @Test
    void everyTruncationIsCorrupt() {
        byte[] bytes = codec.encode(sample);
        for (int length = 0; length < bytes.length; length++) {
            byte[] prefix = Arrays.copyOf(bytes, length);
            assertThatThrownBy(() -> codec.decode(prefix)).isInstanceOf(CorruptionException.class);
        }
    }
}

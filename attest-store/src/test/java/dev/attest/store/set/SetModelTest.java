package dev.attest.store.set;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.store.FormatVersion;
import dev.attest.store.StoreOptions;
import dev.attest.store.set.SetFixture.Section;
import dev.attest.store.table.SectionCursor;
import dev.attest.store.table.TableJob;
import dev.attest.store.table.TableSummary;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares a table with plain maps under random operations, with full and with colliding hashes. */
class SetModelTest {
    private static final long[] HASH_MASKS = {-1, -1, 0xFC00_0000_E000_0003L, 0};

    private record Pair(String key, String member) {
        byte[] getKeyBytes() {
            return key.getBytes(ISO_8859_1);
        }

        byte[] getMemberBytes() {
            return member.getBytes(ISO_8859_1);
        }
    }

    private final Map<Pair, Long> committed = new HashMap<>();
    private final Map<Pair, Long> sealed = new HashMap<>();
    private final Map<Pair, Long> open = new HashMap<>();
    private final List<Pair> knownPairs = new ArrayList<>();
    private Random random;
    private SetFixture fixture;
    private Section sealedSection;
    private TableJob flush;
    private TableJob merge;
    private long streamTime;
    private long committedFloor;
    private long sealedFloor;
    private int foundCount;

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("seedCount", 32));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void answersEqualTheModel(long seed) {
        random = new Random(seed * 7919);
        long hashMask = HASH_MASKS[(int) (seed % HASH_MASKS.length)];
        StoreOptions options = random.nextBoolean() ? StoreOptions.forTests() : StoreOptions.forMemoryBudget(1 << 30);
        // Small memtables lower the size from which filters are combined.
        fixture = new SetFixture(
                400,
                new PairHasher(hashMask),
                seed % 3 == 0 ? options : options.withMemtableBytes(1),
                1L << random.nextInt(8, 20));
        for (int step = 0; step < (hashMask == 0 ? 300 : 1500); step++) {
            runStep();
        }
        knownPairs.forEach(this::checkPair);
        fixture.table.verifyContent();
        assertThat(foundCount).isPositive();
    }

    private void runStep() {
        int choice = random.nextInt(100);
        if (choice < 45) {
            processBatch();
        } else if (choice < 72) {
            advanceCommit();
        } else if (choice < 84) {
            advanceFlush();
        } else if (choice < 94) {
            advanceMerge();
        } else if (choice < 96) {
            fixture.table.discardOpenLayer();
            open.clear();
        } else if (choice < 98) {
            streamTime += random.nextInt(200);
        } else {
            replaceTable();
        }
    }

    private void processBatch() {
        List<Pair> batch = Stream.generate(this::drawPair)
                .limit(random.nextInt(random.nextInt(10) == 0 ? 100 : 10))
                .toList();
        for (Pair pair : batch) {
            if (random.nextInt(10) > 0) {
                fixture.getBuffer().prefetch(pair.getKeyBytes(), pair.getMemberBytes());
            }
        }
        for (Pair pair : batch) {
            streamTime += random.nextInt(8) == 0 ? 1 : 0;
            if (random.nextInt(20) == 0) {
                advanceCommit();
            }
            if (random.nextInt(10) == 0 || !checkPair(pair)) {
                long timestamp = random.nextInt(8) == 0 ? Math.max(0, streamTime - random.nextInt(600)) : streamTime;
                fixture.getBuffer().add(pair.getKeyBytes(), pair.getMemberBytes(), timestamp);
                open.merge(pair, timestamp, Math::max);
            }
        }
    }

    private boolean checkPair(Pair pair) {
        long committedTimestamp = committed.getOrDefault(pair, -1L);
        long timestamp =
                Math.max(committedTimestamp, Math.max(sealed.getOrDefault(pair, -1L), open.getOrDefault(pair, -1L)));
        boolean expected = timestamp >= Math.max(sealedFloor, streamTime - fixture.definition.windowSeconds());
        assertThat(fixture.getBuffer().contains(pair.getKeyBytes(), pair.getMemberBytes(), streamTime))
                .as("%s with timestamp %d at %d", pair, timestamp, streamTime)
                .isEqualTo(expected);
        if (!fixture.changelog.isEmpty() && random.nextInt(8) == 0) {
            long window = getLastSection().definition().windowSeconds();
            assertThat(fixture.table
                            .getCommittedReader()
                            .contains(pair.getKeyBytes(), pair.getMemberBytes(), streamTime))
                    .isEqualTo(committedTimestamp >= Math.max(committedFloor, streamTime - window));
        }
        foundCount += expected ? 1 : 0;
        return expected;
    }

    private void advanceCommit() {
        if (sealedSection == null) {
            sealedSection = fixture.seal(streamTime);
            sealedFloor = Math.max(committedFloor, streamTime - fixture.definition.windowSeconds());
            sealed.putAll(open);
            open.clear();
        } else {
            fixture.applySealed(sealedSection);
            sealedSection = null;
            committedFloor = sealedFloor;
            sealed.forEach((pair, timestamp) -> committed.merge(pair, timestamp, Math::max));
            sealed.clear();
        }
    }

    private void advanceFlush() {
        if (flush == null) {
            flush = fixture.prepareFlush();
        } else {
            fixture.finishFlush(flush);
            flush = null;
        }
    }

    private void advanceMerge() {
        if (merge != null) {
            fixture.finishJob(merge);
        }
        merge = fixture.prepareMaintenance(random.nextInt(4) > 0);
    }

    private void replaceTable() {
        TableSummary expected = fixture.table.getSummary();
        List<Section> changelog = fixture.changelog;
        int choice = changelog.isEmpty() ? 0 : random.nextInt(4);
        if (choice == 1) {
            fixture.rebuild(
                    changelog.subList((int) getLastSection().rebuildStart().sequence() - 1, changelog.size()));
        } else if (choice == 2) {
            // The exported sections stand for the whole changelog, so they take its first commit.
            List<Section> sections = new ArrayList<>();
            SectionCursor export = fixture.table.openExport(5000, FormatVersion.V2);
            for (byte[] bytes = export.readSection(); bytes != null; bytes = export.readSection()) {
                sections.add(
                        new Section(changelog.get(0).commit(), getLastSection().definition(), bytes, null, 0));
            }
            fixture.rebuild(sections);
        } else {
            fixture.restart();
        }
        assertThat(fixture.table.getSummary()).isEqualTo(expected);
        fixture.openBuffer(random.nextBoolean() ? fixture.definition.windowSeconds() : random.nextInt(1000));
        sealedFloor = committedFloor;
        sealedSection = null;
        flush = null;
        merge = null;
        sealed.clear();
        open.clear();
        // A rebuild that starts too late loses the oldest live entries.
        knownPairs.stream()
                .filter(pair -> Math.abs(committed.getOrDefault(pair, -1L) - committedFloor) < 30)
                .forEach(this::checkPair);
    }

    private Section getLastSection() {
        return fixture.changelog.get(fixture.changelog.size() - 1);
    }

    private Pair drawPair() {
        int choice = knownPairs.isEmpty() ? 9 : random.nextInt(10);
        Pair known = knownPairs.isEmpty()
                ? null
                : knownPairs.get(
                        knownPairs.size() - 1 - random.nextInt(Math.min(knownPairs.size(), 1 << random.nextInt(13))));
        if (choice < 3) {
            return known;
        }
        Pair pair = choice == 3
                ? new Pair(drawKey(), known.member())
                : choice == 4
                        ? new Pair(known.key(), known.member().replace('a', 'A').replace('b', 'B'))
                        : new Pair(drawKey(), drawMember());
        knownPairs.add(pair);
        return pair;
    }

    private String drawKey() {
        return random.nextInt(50) == 0 ? drawText(random.nextInt(3) * 1000) : "merchant-" + random.nextInt(80);
    }

    private String drawMember() {
        String uuid = new UUID(random.nextLong(), random.nextLong()).toString();
        return switch (random.nextInt(10)) {
            case 0 -> uuid.toUpperCase(Locale.ROOT);
            case 1 -> drawText(random.nextInt(3));
            case 2 -> drawText(random.nextInt(20) == 0 ? 2000 : random.nextInt(140));
            case 3 -> drawText(16);
            default -> uuid;
        };
    }

    private String drawText(int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return new String(bytes, ISO_8859_1);
    }
}

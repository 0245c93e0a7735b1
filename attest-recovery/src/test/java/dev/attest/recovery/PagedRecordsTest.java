package dev.attest.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.plan.RefusalException;
import java.lang.ref.Reference;
import java.lang.ref.SoftReference;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PagedRecordsTest {
    private static final int END_OFFSET = 300_000;

    private final List<Reference<List<Long>>> references = new ArrayList<>();
    private long logStart;
    private long readCount;

    /** Every odd offset is a transaction marker. */
    private final PagedRecords<Long> records = new PagedRecords<>(
            10,
            END_OFFSET,
            page -> {
                readCount += page.end() - page.start();
                return LongStream.range(Math.max(logStart, page.start()), page.end())
                        .filter(offset -> offset % 2 == 0)
                        .boxed()
                        .toList();
            },
            page -> {
                references.add(new SoftReference<>(page));
                return references.get(references.size() - 1);
            });

    @Test
    void droppedPagesAreReadAgain() {
        int recordCount = records.countRecords();
        assertThat(recordCount).isEqualTo((END_OFFSET - 10) / 2);
        references.forEach(Reference::clear);
        readCount = 0;

        for (int index = recordCount - 1; index >= 0; index--) {
            assertThat(records.findRecord(index)).isEqualTo(END_OFFSET - 2L * (index + 1));
        }
        assertThat(records.findRecord(recordCount)).isNull();
        assertThat(readCount).isGreaterThan(END_OFFSET - 10_000);
    }

    @Test
    void pageThatHasLostRecordsIsRefused() {
        int recordCount = records.countRecords();
        references.forEach(Reference::clear);
        logStart = 100;
        assertThatThrownBy(() -> records.findRecord(recordCount - 1)).isInstanceOf(RefusalException.class);
    }
}

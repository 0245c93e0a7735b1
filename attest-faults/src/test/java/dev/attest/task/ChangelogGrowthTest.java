package dev.attest.task;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.store.FeatureLevel;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class ChangelogGrowthTest extends LocalCopyTestBase {
    private final WorkerContext context = createContext(startMonitor());
    private final LocalCopy copy = new LocalCopy(0, context);

    @Test
    void newProcessKeepsTheRetainedBytesOfAReplayBeforeItHasReadTheBrokersClock() {
        copy.open().setFeatureLevel(FeatureLevel.LATEST);
        appendCommit(copy.open());
        String retainedBytes =
                "1;" + copy.getLastCommit().header().rebuildStart().sequence() + ";0;" + (40 << 20);
        progress = progress.withAttributes(new TreeMap<>(Map.of("retained-bytes", retainedBytes)));
        appendCommit(copy.open());

        ChangelogGrowth growth = new ChangelogGrowth(0, copy.open(), context);

        assertThat(growth.saveAttributes(progress).attributes()).containsEntry("retained-bytes", retainedBytes);
        assertThat(growth.isRewriteDue()).isTrue();
    }
}

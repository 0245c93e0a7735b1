package dev.attest.faults.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.store.InputProgress;
import dev.attest.store.KeyValueBuffer;
import dev.attest.store.ScanPage;
import dev.attest.store.StoreDefinition;
import dev.attest.store.WriteBuffer;
import dev.attest.testkit.simulation.SimulatedDisk;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Reading, deleting and scanning stored values takes bounded memory. */
class LargeValueTest {
    private static final List<StoreDefinition> DEFINITIONS =
            List.of(new StoreDefinition("documents", StoreDefinition.Kind.KEY_VALUE, 0));
    private static final int KEY_COUNT = 60;
    private static final int VALUE_BYTES = 300_000;

    private final ModelLog log = new ModelLog();
    private final StoreProcess process = new StoreProcess(new SimulatedDisk(1), 1);
    private final WriteBuffer buffer = process.store.openWriteBuffer(DEFINITIONS);
    private final KeyValueBuffer documents = buffer.getKeyValueStore("documents");

    @BeforeEach
    void storeValues() {
        for (byte key = 0; key < KEY_COUNT; key++) {
            documents.put(new byte[] {key}, new byte[VALUE_BYTES]);
        }
        commitBuffer();
        process.drainBackgroundWork();
    }

    @AfterEach
    void closeStore() {
        process.close();
    }

    @Test
    void replacedValuesDoNotStayInTheWriteBuffer() {
        for (byte index = 0; index < KEY_COUNT; index++) {
            byte[] key = {index};
            assertThat(documents.get(key)).hasSize(VALUE_BYTES);
            if (index % 2 == 0) {
                documents.delete(key);
            } else {
                documents.put(key, key);
            }
        }
        assertThat(buffer.getOpenBytes()).isLessThan(5 << 20);
        assertThat(process.store.readCommitted().getKeyValueStore("documents").get(new byte[] {KEY_COUNT - 2}))
                .hasSize(VALUE_BYTES);
        commitBuffer();

        try (StoreProcess rebuilt = new StoreProcess(new SimulatedDisk(2), 2)) {
            log.readFrom(0).forEach(rebuilt.store::apply);
            assertThat(rebuilt.store
                            .openWriteBuffer(DEFINITIONS)
                            .getKeyValueStore("documents")
                            .scan(new byte[0], null, KEY_COUNT))
                    .hasSize(KEY_COUNT / 2)
                    .allSatisfy(entry -> assertThat(entry.getValue()).isEqualTo(entry.getKey()));
        }
    }

    @Test
    void pageEndsAtItsByteLimitEvenIfValuesAreCutOff() {
        ScanPage page = documents.scanPage(new byte[0], null, 1_000, Long.BYTES);
        assertThat(page.entries()).hasSize(ScanPage.MAX_BYTES / VALUE_BYTES + 1);
        assertThat(documents.scan(page.nextKey(), null, 1_000, 0))
                .hasSize(KEY_COUNT - page.entries().size());
    }

    private void commitBuffer() {
        process.store.apply(log.append(buffer.seal(new UUID(0, 0), 0, InputProgress.INITIAL), null));
    }
}

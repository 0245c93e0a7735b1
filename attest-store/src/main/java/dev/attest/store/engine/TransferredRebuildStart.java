package dev.attest.store.engine;

import dev.attest.store.CommitHeader;
import dev.attest.store.commit.EncodedCommitRecord;
import dev.attest.store.commit.TableSection;
import dev.attest.store.io.ByteWriter;
import dev.attest.store.kv.KeyValueTable;
import dev.attest.store.table.Table;
import dev.attest.store.table.TableCommit;
import dev.attest.store.table.WindowedSetTable;
import java.util.ArrayList;
import java.util.List;

/** No digest covers the parts of a manifest that locate later rebuild starts, so a transfer takes them from the changelog. */
final class TransferredRebuildStart {
    private TransferredRebuildStart() {}

    /** Returns {@code offered} without its rebuild marks. Throws unless {@code logged} proves its sweep states. */
    static Manifest createProvenManifest(Manifest offered, TaskState state, EncodedCommitRecord logged) {
        List<Manifest.TableEntry> entries = new ArrayList<>();
        for (Manifest.TableEntry entry : offered.tables()) {
            Table table = state.getOrCreateTable(entry.definition());
            if (table instanceof WindowedSetTable set) {
                set.discardRebuildMarks(logged.getHeader().rebuildStart());
                ByteWriter section = new ByteWriter(entry.section().length);
                set.writeManifest(section, offered.getVersion());
                entries.add(new Manifest.TableEntry(entry.definition(), entry.files(), section.toByteArray()));
            } else {
                verifySweep((KeyValueTable) table, entry.definition().name(), logged);
                entries.add(entry);
            }
        }
        return new Manifest(offered.identity(), offered.range(), entries);
    }

    private static void verifySweep(KeyValueTable table, String name, EncodedCommitRecord logged) {
        CommitHeader header = logged.getHeader();
        for (TableSection section : logged.getSections()) {
            if (section.definition().name().equals(name)
                    && logged.getRewriteIndex() == EncodedCommitRecord.NO_REWRITE) {
                table.verifySweep(section.openReader(), TableCommit.fromHeader(header, 0));
                return;
            }
        }
        table.verifySweepBound(header.rebuildStart());
    }
}

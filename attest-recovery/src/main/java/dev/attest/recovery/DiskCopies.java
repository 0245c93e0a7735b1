package dev.attest.recovery;

import dev.attest.store.Evidence;
import dev.attest.store.StateDirectory;
import dev.attest.store.TaskReport;
import dev.attest.store.TaskStore;
import dev.attest.store.engine.TaskInspector;
import dev.attest.task.Verdict;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The copies in the application directory of a stopped worker, which stays locked until {@code log} is closed. */
final class DiskCopies implements CopySource {
    private final DamagedLog log;
    private final StateDirectory directory;
    private final TaskInspector inspector;
    private @Nullable RecordedStores stores;

    DiskCopies(DamagedLog log, Path path) {
        this.log = log;
        directory = log.lockDirectory(path);
        inspector = new TaskInspector(log.getEnvironment().getFileSystem(), path);
    }

    @Override
    public List<Integer> listTasks() {
        return directory.listPartitions();
    }

    @Override
    public @Nullable Copy findCopy(int task) {
        TaskReport.Content content = inspector.inspectTask(task).content();
        return content == null || !content.isComplete() ? null : Copy.fromContent(content);
    }

    @Override
    public boolean contradictsLog(int task) {
        return CopyAudit.auditCopy(inspector, log.getSource(), task, /* isDeep= */ false)
                        .kind()
                == Verdict.Kind.HALT;
    }

    @Override
    public @Nullable String findDamage(Copy copy) {
        Evidence evidence = inspector.verifyTaskContent(copy.identity()).evidence();
        return evidence.kind() == Evidence.Kind.DAMAGED ? evidence.detail() : null;
    }

    @Override
    public void addTombstones(Copy copy, ResultPolicy policy) {
        if (stores == null) {
            stores = new RecordedStores(log, List.of(copy), policy);
        }
        stores.addTombstones(List.of(copy));
    }

    @Override
    public TaskStore openCopy(Copy copy) {
        return directory.openTask(copy.identity());
    }
}

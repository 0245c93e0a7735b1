package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.faults.simulation.history.StateDisk;
import dev.attest.log.Log;
import dev.attest.recovery.ChangelogSource;
import dev.attest.recovery.CopyAudit;
import dev.attest.store.engine.TaskInspector;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Deletes changelog records between a command's request for the offsets and its read. */
class ConcurrentTruncationTest extends RecoveryTestBase {
    @ParameterizedTest
    @ValueSource(ints = {1, 3, 4})
    void auditGivesTheVerdictOnTheTruncatedLog(int truncatingRequestNumber) {
        RecoverProcess process = new RecoverProcess(environment, fleet, history, olderDisk);
        TaskInspector inspector = new TaskInspector(process.getFileSystem(), StateDisk.DIRECTORY);
        var changelog = environment.getPartition(environment.getTopics().getChangelog(), 0);
        Log log = process.connect();
        AtomicInteger requestCount = new AtomicInteger();
        InvocationHandler handler = (proxy, method, arguments) -> {
            Object result = method.invoke(log, arguments);
            return method.getName().equals("getOffsets") && requestCount.incrementAndGet() == truncatingRequestNumber
                    ? ((CompletableFuture<?>) result)
                            .whenComplete((range, failure) -> changelog.deleteBefore(
                                    changelog.getOffsets().end()))
                    : result;
        };
        Log truncatingLog =
                (Log) Proxy.newProxyInstance(Log.class.getClassLoader(), new Class<?>[] {Log.class}, handler);

        try (var source = new ChangelogSource(truncatingLog, process.getApplicationId(), process::getScheduling)) {
            assertThat(CopyAudit.auditAfterMarkers(inspector, source, 0, false).reason())
                    .endsWith("records were deleted");
        }
    }
}

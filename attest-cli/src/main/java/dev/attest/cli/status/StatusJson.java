package dev.attest.cli.status;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import dev.attest.runtime.Speed;
import dev.attest.runtime.Stall;
import dev.attest.store.TransferProgress;
import dev.attest.task.Verdict;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/** Formats a status as JSON. An unknown number is null. */
final class StatusJson {
    private static final JsonFactory JSON = new JsonFactory();

    private StatusJson() {}

    static String formatStatus(StatusView status) {
        StringWriter text = new StringWriter();
        try (JsonGenerator json = JSON.createGenerator(text)) {
            json.setHighestNonEscapedChar(126);
            json.writeStartObject();
            json.writeStringField("application_id", status.applicationId());
            json.writeNumberField("feature_level", status.upgrade().featureLevel());
            json.writeArrayFieldStart("pending_changes");
            for (String change : status.upgrade().pendingChanges()) {
                json.writeString(change);
            }
            json.writeEndArray();
            json.writeNumberField("stalled_tasks", status.countStalledTasks());
            json.writeNumberField("tasks_without_standby", status.countTasksWithoutStandby());
            json.writeNumberField("tasks_without_partitioner", status.countTasksWithoutPartitioner());
            json.writeArrayFieldStart("workers");
            for (StatusView.WorkerRow worker : status.workers()) {
                writeWorker(json, worker);
            }
            json.writeEndArray();
            json.writeArrayFieldStart("tasks");
            for (TaskRow task : status.tasks()) {
                writeTask(json, task);
            }
            json.writeEndArray();
            json.writeEndObject();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return text.toString();
    }

    private static void writeWorker(JsonGenerator json, StatusView.WorkerRow row) throws IOException {
        json.writeStartObject();
        json.writeStringField("name", row.worker().name());
        json.writeStringField("id", row.worker().id().toString());
        json.writeStringField("zone", row.worker().zone());
        json.writeBooleanField("coordinator", row.isCoordinator());
        json.writeBooleanField("leaving", row.worker().isLeaving());
        json.writeNumberField("uptime_ms", row.worker().uptimeMs());
        json.writeNumberField("stalled_ms", row.worker().stalledMs());
        Speed bottleneck = row.worker().bottleneck();
        json.writeStringField(
                "bottleneck", bottleneck == null ? null : bottleneck.getCause().name());
        json.writeNumberField("running_tasks", row.runningCount());
        json.writeNumberField("standby_tasks", row.standbyCount());
        json.writeStringField("peer_address", row.worker().peer().address());
        json.writeStringField("peer_state", row.worker().peer().formatState());
        json.writeNumberField("brokers", row.brokerCount());
        json.writeEndObject();
    }

    private static void writeTask(JsonGenerator json, TaskRow task) throws IOException {
        Verdict verdict = task.verdict();
        json.writeStartObject();
        json.writeNumberField("partition", task.partition());
        json.writeStringField("phase", task.phase());
        json.writeStringField("worker", task.worker());
        json.writeStringField("verdict", verdict == null ? null : verdict.kind().name());
        json.writeStringField("reason", verdict == null ? null : verdict.reason());
        writeCount(json, "input_lag", task.inputLag());
        Stall stall = task.stall();
        json.writeStringField(
                "stall_cause", stall == null ? null : stall.cause().name());
        json.writeStringField("stall_detail", stall == null ? null : stall.detail());
        writeCount(json, "stalled_ms", stall == null ? 0 : stall.durationMs());
        writeCount(json, "restored_percent", task.restoredPercent());
        writeCount(json, "disk_bytes", task.diskBytes());
        json.writeArrayFieldStart("standbys");
        for (TaskRow.Standby standby : task.standbys()) {
            json.writeStartObject();
            json.writeStringField("worker", standby.worker());
            json.writeStringField("phase", standby.phase());
            writeCount(json, "changelog_lag", standby.changelogLag());
            writeTransfer(json, standby.transfer());
            json.writeEndObject();
        }
        json.writeEndArray();
        json.writeEndObject();
    }

    private static void writeTransfer(JsonGenerator json, @Nullable TransferProgress transfer) throws IOException {
        if (transfer == null) {
            json.writeNullField("transfer");
            return;
        }
        json.writeObjectFieldStart("transfer");
        json.writeNumberField("total_bytes", transfer.totalBytes());
        json.writeNumberField("received_bytes", transfer.receivedBytes());
        json.writeNumberField("verified_bytes", transfer.verifiedBytes());
        json.writeEndObject();
    }

    private static void writeCount(JsonGenerator json, String name, long count) throws IOException {
        json.writeObjectField(name, count < 0 ? null : count);
    }
}

package dev.attest.watermark;

import java.util.List;
import java.util.UUID;

/** The reports of one worker's running tasks. {@code controlTopicId} is the topic to which their claim offsets refer. */
record ReportMessage(UUID controlTopicId, List<TaskReport> reports) {
    static final MessageType<ReportMessage> TYPE = new MessageType<>("time-reports", ReportMessage.class);
}

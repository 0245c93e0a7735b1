package dev.attest.watermark;

import java.util.UUID;

/** The coordinator's answer to the {@link ReportMessage}s with {@code controlTopicId}. */
record WatermarkMessage(UUID controlTopicId, GlobalTime time) {
    static final MessageType<WatermarkMessage> TYPE = new MessageType<>("watermarks", WatermarkMessage.class);
}

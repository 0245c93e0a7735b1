package dev.attest.watermark;

import dev.attest.program.TimeReport;

/**
 * The {@link TimeReport} of a commit that Kafka has confirmed.
 *
 * @param claimOffset the offset of the task's live claim in the control topic
 * @param executionId distinguishes the executions under one claim
 * @param probeId the task has read every stage record that was committed before this probe began
 */
record TaskReport(int task, long claimOffset, long executionId, long probeId, TimeReport time) {
    TaskReport withClaimOffset(long offset) {
        return new TaskReport(task, offset, executionId, probeId, time);
    }

    boolean hasSameExecution(TaskReport other) {
        return claimOffset == other.claimOffset && executionId == other.executionId;
    }
}

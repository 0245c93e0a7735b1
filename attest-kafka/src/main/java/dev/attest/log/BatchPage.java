package dev.attest.log;

import java.util.List;

/**
 * The result of one {@link Log#readBatches}.
 *
 * @param batches can be empty although {@code nextOffset} is below {@code highWatermark}
 * @param nextOffset the offset at which a scan continues
 */
public record BatchPage(List<BatchHeader> batches, long nextOffset, long highWatermark) {}

package dev.attest.store;

/**
 * How far the transfer of a checkpoint has advanced.
 *
 * @param receivedBytes includes the files that the target had already
 */
public record TransferProgress(long totalBytes, long receivedBytes, long verifiedBytes) {
    /** Returns 0 to 100. Receiving and verifying count half each. */
    public int getPercent() {
        return (int) (50.0 * (receivedBytes + verifiedBytes) / Math.max(1, totalBytes));
    }
}

package dev.attest.runtime;

/**
 * The settings of one worker's transfers.
 *
 * @param bytesPerSecond the limit of all that the worker sends, and separately of all that it receives; 0 disables both
 * @param minBytes the smallest checkpoint that the worker requests instead of reading the changelog
 */
public record TransferSettings(long bytesPerSecond, long minBytes) {
    public static final TransferSettings DEFAULT = new TransferSettings(1L << 30, 1L << 20);
}

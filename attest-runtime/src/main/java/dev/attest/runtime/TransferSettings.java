package dev.attest.runtime;

/**
 * The settings of one worker's transfers.
 *
 * @param bytesPerSecond the rate limit of all that the worker receives, or 0 if it only rebuilds from the changelog
 * @param minBytes the least state for which a transfer replaces the changelog
 */
public record TransferSettings(long bytesPerSecond, long minBytes) {
    public static final TransferSettings DEFAULT = new TransferSettings(400L << 20, 4L << 20);
}

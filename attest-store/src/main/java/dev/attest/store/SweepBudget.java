package dev.attest.store;

/** The bytes that all sweeps of one transaction may still write. The last entry can exceed it. Used by one thread. */
public final class SweepBudget {
    private long remainingBytes = Long.MAX_VALUE;

    public long getRemainingBytes() {
        return remainingBytes;
    }

    public void setRemainingBytes(long byteCount) {
        remainingBytes = byteCount;
    }

    public void consumeBytes(long byteCount) {
        remainingBytes = Math.max(0, remainingBytes - byteCount);
    }
}

package dev.attest.harness.load;

/** The SplitMix64 finalizer, a bijection on 64-bit values, and its inverse. */
public final class Mixer {
    private Mixer() {}

    public static long mix(long value) {
        long mixed = (value ^ (value >>> 30)) * 0xbf58476d1ce4e5b9L;
        mixed = (mixed ^ (mixed >>> 27)) * 0x94d049bb133111ebL;
        return mixed ^ (mixed >>> 31);
    }

    static long unmix(long value) {
        long plain = (value ^ (value >>> 31) ^ (value >>> 62)) * 0x319642b2d24d8ec3L;
        plain = (plain ^ (plain >>> 27) ^ (plain >>> 54)) * 0x96de1b173f119089L;
        return plain ^ (plain >>> 30) ^ (plain >>> 60);
    }
}

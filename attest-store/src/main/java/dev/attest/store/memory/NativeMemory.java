package dev.attest.store.memory;

import com.sun.jna.Native;
import com.sun.jna.NativeLibrary;
import com.sun.jna.NativeLong;
import com.sun.jna.Platform;
import com.sun.jna.Pointer;
import java.nio.ByteBuffer;

/**
 * Allocates memory that {@code MaxDirectMemorySize} does not count, in huge pages where Linux allows them. The kernel frees
 * a killed process's memory before it closes its sockets, and huge pages make that 20 times faster.
 */
final class NativeMemory {
    private static final long HUGE_PAGE_BYTES = 2 << 20;
    private static final int MADV_HUGEPAGE = 14;

    private NativeMemory() {}

    /** The result is never freed. Throws {@link LinkageError} if the native library cannot be loaded. */
    static ByteBuffer allocateBuffer(int byteCount) {
        long address = Native.malloc(byteCount + HUGE_PAGE_BYTES);
        if (address == 0) {
            throw new OutOfMemoryError("cannot allocate " + byteCount + " bytes for filters and indexes");
        }
        Pointer start = new Pointer((address + HUGE_PAGE_BYTES - 1) & -HUGE_PAGE_BYTES);
        if (Platform.isLinux()) {
            // A kernel without huge pages returns an error, and the memory works all the same.
            NativeLibrary.getProcess()
                    .getFunction("madvise")
                    .invokeInt(new Object[] {start, new NativeLong(byteCount), MADV_HUGEPAGE});
        }
        return start.getByteBuffer(0, byteCount);
    }
}

package dev.attest.execution;

import dev.attest.runtime.AbandonedCallError;
import java.util.Arrays;
import java.util.regex.Pattern;

/**
 * Takes an execution away from a thread that hangs in user code. The thread cannot be stopped, and an interrupt would
 * close the store's files. So every path from user code into the runtime calls {@link #throwIfRevoked}, and the
 * revocation counts only if the thread's stack shows that it has yet to pass one (journal/bad-records.md).
 */
final class CallRevocation {
    private static final Pattern RUNTIME_CLASS =
            Pattern.compile("dev\\.attest\\.(execution|store|log|task|runtime)\\..*");

    /** After the user code that these methods call, they touch nothing outside their execution before the check. */
    private static final Pattern CALLER = Pattern.compile("dev\\.attest\\.execution\\.("
            + String.join(
                    "|",
                    "InputRunner#(callProcessor|callReject|prefetchGroup|deserialize.*|lambda.requestEndOffset.*)",
                    "TaskScope#(callReadOnly|lambda.callFactory.*)",
                    "TypedTimers#fireTimer",
                    "LateRecords#onLateUpdate",
                    "TypedWindowStore#(closeWindow|update)",
                    "Scans.*#tryAdvance",
                    "BatchCalls#(callPrepare|callProcessor)",
                    "StoreCodec#(serialize|decode)",
                    "StagedOutputs.*#serializeRecord")
            + ")");

    private volatile boolean isRevoked;

    boolean isRevoked() {
        return isRevoked && awaitDecision();
    }

    void throwIfRevoked() {
        if (isRevoked()) {
            throw new AbandonedCallError();
        }
    }

    /** Returns whether {@code thread} is in a call within {@code scope}, and can no longer affect the task or its loop. */
    synchronized boolean tryRevoke(Thread thread, AccessScope scope) {
        if (isRevoked || !scope.isOwner(thread)) {
            return false;
        }
        isRevoked = true;
        isRevoked = isBeforeCheck(thread.getStackTrace()) && scope.isOwner(thread);
        return isRevoked;
    }

    private synchronized boolean awaitDecision() {
        return isRevoked;
    }

    private static boolean isBeforeCheck(StackTraceElement[] frames) {
        for (int index = 0; index < frames.length; index++) {
            if (RUNTIME_CLASS.matcher(frames[index].getClassName()).matches()) {
                return index == 0
                        ? frames[index].getMethodName().equals("awaitDecision")
                        : CALLER.matcher(frames[index].getClassName() + "#" + frames[index].getMethodName())
                                        .matches()
                                && Arrays.stream(frames, 0, index)
                                        .anyMatch(frame -> !"java.base".equals(frame.getModuleName()));
            }
        }
        return false;
    }
}

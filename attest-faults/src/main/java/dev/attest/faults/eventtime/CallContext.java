package dev.attest.faults.eventtime;

import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** What one call of {@link CallerLogic} can do. The product and the specification each implement it. */
interface CallContext {
    long getStreamTimeMs();

    long getWriteTimeMs();

    @Nullable
    Integer getValue(Store store, String key);

    List<Map.Entry<String, Integer>> scanValues(Store store);

    void putValue(Store store, String key, @Nullable Integer value);

    boolean addMember(Store set, String member);

    void scheduleTimer(Store timers, String key, long dueMs);

    void cancelTimer(Store timers, String key, long dueMs);

    /** The initial value of a window is 0. */
    boolean updateWindows(Store windows, String key, long timestampMs, UnaryOperator<Integer> updater);

    void emitToStage(String stage, Message message, long timestampMs);

    void writeResult(CallResult result);
}

package dev.attest.faults.eventtime;

import dev.attest.api.InputMode;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * The user code of a random job. Each call hashes all that it reads, and derives its writes from that digest, so a call in
 * the wrong order changes every later result that depends on it.
 *
 * @param tickMs the unit of all durations, which makes equal times frequent
 */
record CallerLogic(Caller caller, long tickMs) {
    static final int KEY_COUNT = 6;

    /** Far ahead of every clock in the tests. It and negative timestamps are the invalid ones. */
    static final long FUTURE_TIMESTAMP_MS = 1L << 50;

    static final int MAX_SHIFT_TICK_COUNT = 3;

    private static final int FILTER_INTERVAL = 11;
    private static final int DIGEST_MODULUS = 1_000_003;

    static boolean isValidTimestamp(long timestampMs) {
        return timestampMs >= 0 && timestampMs < FUTURE_TIMESTAMP_MS;
    }

    /** Returns whether a source discards {@code message} without using its context. */
    static boolean isFiltered(Message message) {
        return message.digest() % FILTER_INTERVAL == 0;
    }

    void runCall(CallContext context, Message message, long timestampMs) {
        // The write time of an invalid timestamp is the brokers' clock, which no specification can predict.
        boolean isValid = isValidTimestamp(timestampMs);
        List<Store> stores = isValid ? caller.stores() : List.of();
        String storeKey = isValid ? Integer.toString(message.key() % 2) : "";
        List<Object> observations = new ArrayList<>(List.of(message, timestampMs));
        stores.forEach(store -> readStore(context, store, storeKey, message, observations));
        int digest = Math.floorMod((caller.name() + observations).hashCode(), DIGEST_MODULUS);

        SplittableRandom random = new SplittableRandom(digest);
        for (Store store : stores) {
            if (store.kind() == Store.Kind.KEY_VALUE) {
                context.putValue(store, storeKey, digest);
            } else if (store.kind() == Store.Kind.TIMERS && message.hopCount() > 0) {
                changeTimer(context, store, createHandlerKey(message), timestampMs, random);
            } else if (store.kind() == Store.Kind.WINDOWS && message.hopCount() > 0) {
                boolean isUpdated = context.updateWindows(
                        store, createHandlerKey(message), timestampMs, value -> (value * 31 + digest) % DIGEST_MODULUS);
                observations.add(store.name() + (isUpdated ? " open" : " closed"));
            }
        }
        context.writeResult(new CallResult(
                caller.name(),
                context.getStreamTimeMs(),
                isValid ? context.getWriteTimeMs() : -1,
                storeKey,
                digest,
                observations.toString()));
        for (String stage : caller.stages()) {
            int emissionCount = message.hopCount() == 0 ? 0 : (random.nextInt(7) + 4) / 5;
            for (int index = 0; index < emissionCount; index++) {
                context.emitToStage(
                        stage,
                        new Message(random.nextInt(KEY_COUNT), message.hopCount() - 1, digest + index),
                        isValid ? shiftTimestamp(timestampMs, random) : -1);
            }
        }
    }

    private static void readStore(
            CallContext context, Store store, String key, Message message, List<Object> observations) {
        switch (store.kind()) {
            case KEY_VALUE, TABLE ->
                observations.add(store.name() + "="
                        + (message.digest() % 4 == 0 ? context.scanValues(store) : context.getValue(store, key)));
            case SET -> observations.add(store.name() + (context.addMember(store, key) ? " added" : " present"));
            case TIMERS, WINDOWS -> {}
        }
    }

    private static String createHandlerKey(Message message) {
        return new Message(message.key() % 3, message.hopCount() - 1, 0).toString();
    }

    private void changeTimer(CallContext context, Store timers, String key, long timestampMs, SplittableRandom random) {
        long dueMs = (timestampMs / tickMs + random.nextInt(-1, 5)) * tickMs;
        if (random.nextInt(5) == 0) {
            context.cancelTimer(timers, key, dueMs);
        } else {
            context.scheduleTimer(timers, key, dueMs);
        }
    }

    /** An earlier timestamp of an {@code UNTIMED} source would exceed the job's maximum delay. */
    private long shiftTimestamp(long timestampMs, SplittableRandom random) {
        int minTickCount = caller.mode() == InputMode.UNTIMED ? 0 : -MAX_SHIFT_TICK_COUNT;
        return timestampMs
                + (random.nextInt(8) == 0 ? random.nextInt(minTickCount, MAX_SHIFT_TICK_COUNT + 1) * tickMs : 0);
    }
}

package dev.attest.control;

import dev.attest.program.InputEnds;
import dev.attest.store.io.RecordCodec;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;

/**
 * What an erasure request has besides its subject. A request of release 0.4.0 lacks this.
 *
 * @param isCommand whether a repeated {@code attest erase} waits for this request, instead of making another
 * @param expiryMs the time from which any caller may remove the request, once every task has reported it
 */
public record ErasureTerms(InputEnds ends, boolean isCommand, long expiryMs) {
    private static final RecordCodec<ErasureTerms> CODEC = new RecordCodec<>(ErasureTerms.class);
    private static final AtomicReference<Map.Entry<byte[], ErasureTerms>> LAST_DECODED = new AtomicReference<>();

    byte[] encode() {
        return CODEC.encode(this);
    }

    /** The requests of one batch share the result, which has an offset for each input partition. */
    static ErasureTerms decode(byte[] bytes) {
        Map.Entry<byte[], ErasureTerms> last = LAST_DECODED.get();
        if (last == null || !Arrays.equals(last.getKey(), bytes)) {
            last = Map.entry(bytes, CODEC.decode(bytes));
            LAST_DECODED.set(last);
        }
        return last.getValue();
    }
}

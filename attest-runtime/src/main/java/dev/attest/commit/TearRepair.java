package dev.attest.commit;

import dev.attest.audit.Tear;
import dev.attest.log.TransactionWriter;
import dev.attest.store.CommittedRecord;
import java.util.concurrent.CompletableFuture;

/** The share of a task that repairs a torn transaction before it runs. */
final class TearRepair implements Participant {
    private final Tear tear;
    private final CompletableFuture<Void> result = new CompletableFuture<>();

    TearRepair(Tear tear) {
        this.tear = tear;
    }

    CompletableFuture<Void> getResult() {
        return result;
    }

    @Override
    public Share seal() {
        return new Share(tear.outputs(), null, tear.parts(), tear.describeOutputs());
    }

    @Override
    public void onCommitted(CommittedRecord record) {
        throw new IllegalStateException("a repeated commit record reaches the store only through the changelog");
    }

    @Override
    public void onOutputsCommitted(TransactionWriter writer) {
        result.complete(null);
    }
}

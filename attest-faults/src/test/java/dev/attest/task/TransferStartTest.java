package dev.attest.task;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.changelog.Changelog;
import dev.attest.changelog.CommitReader;
import dev.attest.log.LogReader;
import dev.attest.peer.PeerNetwork;
import dev.attest.runtime.TransferSettings;
import dev.attest.store.CheckpointReceiver;
import dev.attest.store.CommitPoint;
import dev.attest.store.error.StoreException;
import dev.attest.store.io.Bytes;
import dev.attest.transfer.CheckpointClient;
import dev.attest.transfer.Transfer;
import dev.attest.transfer.TransferService;
import java.lang.reflect.Proxy;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class TransferStartTest extends LocalCopyTestBase {
    /** Another thread can fill the disk between the reservation and {@link CheckpointReceiver#listMissingChunks}. */
    @Test
    void fullDiskLeavesNeitherReceiverNorCursorOpen() {
        StoreException failure = new StoreException("the disk is full", null);
        AtomicBoolean isClosed = new AtomicBoolean();
        CheckpointReceiver receiver = (CheckpointReceiver) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {CheckpointReceiver.class},
                (proxy, method, arguments) -> switch (method.getName()) {
                    case "getCommit" -> new CommitPoint(null, 0);
                    case "listMissingChunks" -> throw failure;
                    case "close" -> isClosed.getAndSet(true);
                    default -> throw new UnsupportedOperationException(method.getName());
                });
        TransferService service = new TransferService(PeerNetwork.DISABLED, TransferSettings.DEFAULT, null);
        CheckpointClient client = new CheckpointClient(service, null, 0, null, host);
        Changelog changelog = new Changelog(partition, log, log.openReader(LogReader.Purpose.CHANGELOG), host);
        byte[] offer = new byte[Long.BYTES];
        Bytes.putLong(offer, 0, 1);

        assertThatThrownBy(() -> new Transfer(client, offer, changelog, manifest -> receiver))
                .isSameAs(failure);

        assertThat(isClosed).isTrue();
        assertThatCode(() -> new CommitReader(changelog, 0).close()).doesNotThrowAnyException();
    }
}

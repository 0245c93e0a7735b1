package dev.attest.harness.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Collection;
import java.util.List;
import org.apache.kafka.clients.admin.TransactionListing;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.internals.KafkaFutureImpl;
import org.junit.jupiter.api.Test;

class ClusterAdminTest {
    private static final Collection<TransactionListing> LISTINGS =
            List.of(new TransactionListing("session", 1, TransactionState.ONGOING));

    @Test
    void listingIsRepeatedForABrokerThatTheClientMetadataLacks() {
        assertThat(listAfterFailure("Unexpected key set: [BrokerKey(brokerId=OptionalInt[2])]"))
                .isEqualTo(LISTINGS);
    }

    @Test
    void otherFailureOfTheListingIsThrown() {
        assertThatThrownBy(() -> listAfterFailure("invalid filter")).hasRootCauseMessage("invalid filter");
    }

    private static List<TransactionListing> listAfterFailure(String message) {
        KafkaFutureImpl<Collection<TransactionListing>> failure = new KafkaFutureImpl<>();
        failure.completeExceptionally(new IllegalArgumentException(message));
        var responses = List.of(failure, KafkaFuture.completedFuture(LISTINGS)).iterator();
        return ClusterAdmin.listAllTransactions(() -> List.of(0, 1, 2), responses::next);
    }
}

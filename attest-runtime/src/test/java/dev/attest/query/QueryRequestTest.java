package dev.attest.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.Partitioner;
import dev.attest.peer.PeerNetwork;
import dev.attest.program.TaskAnswer;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class QueryRequestTest {
    @Test
    void responseOmitsTheAnswersThatExceedTheMessageLimit() {
        byte[] response = QueryRequest.encodeAnswers(IntStream.range(0, 8)
                .mapToObj(
                        partition -> new TaskAnswer(partition, 1, new TreeMap<>(), Partitioner.ANY, new byte[900_000]))
                .toList());

        assertThat(response.length).isLessThanOrEqualTo(PeerNetwork.MAX_RESPONSE_BYTES);
        assertThat(QueryRequest.decodeAnswers(response))
                .extracting(TaskAnswer::partition)
                .containsExactly(0, 1, 2, 3);
    }
}

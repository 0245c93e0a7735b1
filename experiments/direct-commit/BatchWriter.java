import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.InitProducerIdRequest;
import org.apache.kafka.common.requests.InitProducerIdResponse;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.ProduceResponse;
import org.apache.kafka.common.requests.RequestHeader;

/** Appends batches with a given producer ID and sequence, which KafkaProducer cannot. It follows no change of leader. */
final class BatchWriter {
    private static final short PRODUCE_VERSION = 11;
    private static final short INIT_PRODUCER_ID_VERSION = 4;

    private final Map<TopicPartition, Socket> leaders = new HashMap<>();

    BatchWriter(Run run, List<Integer> tasks) throws IOException {
        Map<Node, Socket> sockets = new HashMap<>();
        try (var consumer = run.createConsumer()) {
            for (String topic : List.of(run.commitTopic(), run.outputTopic())) {
                for (var info : consumer.partitionsFor(topic)) {
                    if (tasks.contains(info.partition())) {
                        if (!sockets.containsKey(info.leader())) {
                            Socket socket = new Socket(info.leader().host(), info.leader().port());
                            socket.setTcpNoDelay(true);
                            sockets.put(info.leader(), socket);
                        }
                        leaders.put(new TopicPartition(topic, info.partition()), sockets.get(info.leader()));
                    }
                }
            }
        }
    }

    /** Appends one batch per partition with acks=all, and returns the base offsets. */
    Map<Integer, Long> appendBatches(String topic, Map<Integer, MemoryRecords> batches) throws IOException {
        Map<Socket, List<PartitionProduceData>> batchesByLeader = new HashMap<>();
        batches.forEach((partition, batch) -> batchesByLeader
                .computeIfAbsent(leaders.get(new TopicPartition(topic, partition)), leader -> new ArrayList<>())
                .add(new PartitionProduceData().setIndex(partition).setRecords(batch)));
        Map<Socket, RequestHeader> pending = new HashMap<>();
        for (var entry : batchesByLeader.entrySet()) {
            var data = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(30_000);
            data.topicData().add(new TopicProduceData().setName(topic).setPartitionData(entry.getValue()));
            pending.put(entry.getKey(), sendRequest(entry.getKey(), new ProduceRequest(data, PRODUCE_VERSION)));
        }
        Map<Integer, Long> offsets = new HashMap<>();
        for (var entry : pending.entrySet()) {
            var response = (ProduceResponse) readResponse(entry.getKey(), entry.getValue());
            for (var partition : response.data().responses().iterator().next().partitionResponses()) {
                Errors.forCode(partition.errorCode()).maybeThrow();
                offsets.put(partition.index(), partition.baseOffset());
            }
        }
        return offsets;
    }

    long allocateProducerId() throws IOException, InterruptedException {
        Socket socket = leaders.values().iterator().next();
        var data = new InitProducerIdRequestData().setTransactionalId(null).setTransactionTimeoutMs(Integer.MAX_VALUE);
        var request = new InitProducerIdRequest.Builder(data).build(INIT_PRODUCER_ID_VERSION);
        while (true) {
            var response = (InitProducerIdResponse) readResponse(socket, sendRequest(socket, request));
            if (response.error() != Errors.COORDINATOR_LOAD_IN_PROGRESS) {
                response.error().maybeThrow();
                return response.data().producerId();
            }
            Thread.sleep(50);
        }
    }

    private static RequestHeader sendRequest(Socket socket, AbstractRequest request) throws IOException {
        var header = new RequestHeader(request.apiKey(), request.version(), "direct-commit", 0);
        ByteBuffer body = request.serializeWithHeader(header);
        socket.getOutputStream().write(ByteBuffer.allocate(Integer.BYTES + body.remaining()).putInt(body.remaining()).put(body).array());
        return header;
    }

    private static AbstractResponse readResponse(Socket socket, RequestHeader header) throws IOException {
        var input = new DataInputStream(socket.getInputStream());
        return AbstractResponse.parseResponse(ByteBuffer.wrap(input.readNBytes(input.readInt())), header);
    }
}

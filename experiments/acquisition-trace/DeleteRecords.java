import java.util.*;
import org.apache.kafka.clients.admin.*;
import org.apache.kafka.common.TopicPartition;

/** Deletes all records of the topic "results". Arguments: bootstrap server, partition count. */
public class DeleteRecords {
    public static void main(String[] arguments) throws Exception {
        Map<TopicPartition, RecordsToDelete> offsets = new HashMap<>();
        for (int index = 0; index < Integer.parseInt(arguments[1]); index++) offsets.put(new TopicPartition("results", index), RecordsToDelete.beforeOffset(-1));
        try (Admin admin = Admin.create(Map.<String, Object>of("bootstrap.servers", arguments[0]))) {
            admin.deleteRecords(offsets).all().get();
        }
    }
}

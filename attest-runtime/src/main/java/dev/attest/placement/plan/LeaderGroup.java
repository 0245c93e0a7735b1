package dev.attest.placement.plan;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The tasks whose partitions one broker leads, and the workers that serve that broker. */
final class LeaderGroup {
    final List<DraftTask> tasks = new ArrayList<>();

    /** How many of {@link #tasks} each worker owns once all moves have completed. {@link DraftWorker} updates it. */
    final Map<DraftWorker, Integer> taskCountsByWorker = new LinkedHashMap<>();

    /** Returns the mean utilization of its workers, which is highest where another worker would help most. */
    double computeMeanUtilization() {
        double sum = 0;
        for (DraftWorker worker : taskCountsByWorker.keySet()) {
            sum += worker.getUtilization(0);
        }
        return sum / Math.max(1, taskCountsByWorker.size());
    }
}

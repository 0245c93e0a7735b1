import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Checks with a plain read_committed consumer that each event of one worker's tasks has one output, in order and with the
 * right total. Takes the arguments of {@link Run}. Prints the counts, then the waits as "milliseconds:count".
 */
public final class OutputChecker {
    private static final int WARM_UP_MS = 8000;
    private static final int END_TIMEOUT_MS = 10_000;
    private static final int LATE_DUPLICATE_TIMEOUT_MS = 2000;

    public static void main(String[] args) {
        Run run = Run.parseArguments(args);
        List<Integer> tasks = run.listTasks(Integer.parseInt(args[2]));
        int[] nextIndexes = new int[tasks.size()];
        long[] totals = new long[tasks.size()];
        long expectedCount = (long) tasks.size() * run.countAllEvents();
        long correctCount = 0;
        long wrongCount = 0;
        long endMs = run.startMs() + run.durationMs();
        Map<Long, Integer> waitCounts = new TreeMap<>();
        try (var reader = run.openReader(run.outputTopic(), tasks)) {
            while (System.currentTimeMillis() < endMs + (correctCount < expectedCount ? END_TIMEOUT_MS : LATE_DUPLICATE_TIMEOUT_MS)) {
                var records = reader.poll(Duration.ofMillis(100));
                long nowMs = System.currentTimeMillis();
                for (var record : records) {
                    if (!run.containsRecord(record)) {
                        continue;
                    }
                    int taskIndex = tasks.indexOf(record.partition());
                    int eventIndex = nextIndexes[taskIndex];
                    long expectedTotal = totals[taskIndex] + Run.getAmount(record.partition(), eventIndex);
                    ByteBuffer output = ByteBuffer.wrap(record.value());
                    if (output.getInt() != eventIndex || output.getLong() != expectedTotal) {
                        wrongCount++;
                        continue;
                    }
                    correctCount++;
                    nextIndexes[taskIndex]++;
                    totals[taskIndex] = expectedTotal;
                    if (run.getArrivalMs(eventIndex) >= run.startMs() + WARM_UP_MS) {
                        waitCounts.merge(nowMs - run.getArrivalMs(eventIndex), 1, Integer::sum);
                    }
                }
            }
        }
        var line = new StringBuilder("RESULT " + run.mode() + " " + expectedCount + " " + correctCount + " " + wrongCount);
        waitCounts.forEach((waitMs, count) -> line.append(' ').append(waitMs).append(':').append(count));
        System.out.println(line);
        System.exit(correctCount == expectedCount && wrongCount == 0 ? 0 : 1);
    }
}

import java.util.concurrent.ThreadLocalRandom;

/** Owns one share of the tasks, and is the standby of the previous worker's share. Takes the arguments of {@link Run}. */
public final class Worker {
    private static final int COMMIT_INTERVAL_MS = 100;
    private static final int START_TIMEOUT_MS = 8000;
    private static final long MAX_POLL_NANOS = 50_000_000;
    private static final int FAILURE_TIMEOUT_MS = Integer.getInteger("failureTimeoutMs", 3000);

    public static void main(String[] args) throws Exception {
        Run run = Run.parseArguments(args);
        int workerIndex = Integer.parseInt(args[2]);
        var ownLog = new CommitLog(run, run.listTasks(workerIndex));
        var standbyLog = new CommitLog(run, run.listTasks(Math.floorMod(workerIndex - 1, run.workerCount())));
        Owner owner = createOwner(ownLog);
        Owner successor = createOwner(standbyLog);
        sleepUntil(run.startMs());
        Thread standby = new Thread(() -> {
            if (waitForFailure(standbyLog)) {
                runTasks("successor", standbyLog, successor);
            }
        });
        standby.start();
        // Workers commit out of phase.
        Thread.sleep(ThreadLocalRandom.current().nextInt(COMMIT_INTERVAL_MS));
        runTasks("owner", ownLog, owner);
        standby.join();
    }

    private static Owner createOwner(CommitLog log) throws Exception {
        return log.run.mode().equals("direct") ? new DirectOwner(log) : new TransactionalOwner(log);
    }

    /** Follows the log, and returns false if its owner commits all events. */
    private static boolean waitForFailure(CommitLog log) {
        long startDeadlineNanos = System.nanoTime() + START_TIMEOUT_MS * 1_000_000L;
        long silentNanos = 0;
        while (!log.isComplete()) {
            long pollStartNanos = System.nanoTime();
            // A pause of this process says nothing about the owner, so one poll counts for a limited time.
            silentNanos = log.pollRecords() ? 0 : silentNanos + Math.min(MAX_POLL_NANOS, System.nanoTime() - pollStartNanos);
            if (silentNanos > FAILURE_TIMEOUT_MS * 1_000_000L && pollStartNanos > startDeadlineNanos) {
                return true;
            }
        }
        return false;
    }

    private static void runTasks(String role, CommitLog log, Owner owner) {
        String label = "mode=" + log.run.mode() + " role=" + role;
        try {
            long startNanos = System.nanoTime();
            owner.acquireTasks();
            long acquisitionMs = (System.nanoTime() - startNanos) / 1_000_000;
            int commitCount = 0;
            for (; !log.isComplete(); commitCount++) {
                long nowMs = System.currentTimeMillis();
                owner.commitEvents(log.run.countEvents(nowMs));
                sleepUntil(nowMs + COMMIT_INTERVAL_MS);
            }
            System.out.println("FINISHED " + label + " acquisition_ms=" + acquisitionMs + " commits=" + commitCount);
        } catch (Exception e) {
            System.out.println("STOPPED " + label + " " + e);
        }
    }

    private static void sleepUntil(long epochMs) throws InterruptedException {
        Thread.sleep(Math.max(0, epochMs - System.currentTimeMillis()));
    }
}

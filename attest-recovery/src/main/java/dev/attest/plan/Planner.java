package dev.attest.plan;

/** One request of an operator, for the {@link PlanExecutor}. */
public interface Planner {
    /**
     * Observes Kafka and the disks anew, and changes nothing.
     *
     * @throws RefusalException if no plan exists
     */
    Plan createPlan();

    /** Stores that the losses of {@code plan} are accepted. It precedes the steps, and follows them for the tasks that they halt. */
    default void recordLosses(Plan plan) {}

    /** Ends every transaction that could still change the observations. Returns false if there was no writer to fence. */
    boolean fenceWriters();

    /** Returns whether the fence stops no running task, so that it may precede the acceptance and make the printed hash final. */
    default boolean isFenceHarmless() {
        return false;
    }
}

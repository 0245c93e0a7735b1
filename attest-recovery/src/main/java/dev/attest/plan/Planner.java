package dev.attest.plan;

/** One request of an operator, for the {@link PlanExecutor}. */
public interface Planner {
    /**
     * Observes Kafka and the disks anew, and changes nothing.
     *
     * @throws RefusalException if no plan exists
     */
    Plan createPlan();

    /** Ends every transaction that could still change the observations. Returns false if there was no writer to fence. */
    boolean fenceWriters();

    /** Returns whether the fence stops no running task, so that it may precede the acceptance and make the printed hash final. */
    default boolean isFenceHarmless() {
        return false;
    }
}

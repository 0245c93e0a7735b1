package dev.attest.faults.simulation.life;

import dev.attest.api.Application;
import java.util.List;
import java.util.Set;

/** A job whose version changes. It tells its model of each change. */
public interface LifeJob {
    String INPUT = "payments";
    String OUTPUT = "totals";

    LifeModel getModel();

    /** Returns the current version. {@code heldInputs} are those that have waited for a failover in its region. */
    Application createApplication(Set<String> heldInputs);

    /** Returns the inputs of the current version. */
    List<String> listInputs();

    /** Draws the next version, and returns the kind of change. {@code addedInput} is an unused name. */
    String beginDeployment(String addedInput);

    /** See {@link LifeModel#addErasure}. */
    default void addErasure(String key) {
        getModel().addErasure(key);
    }

    /** Lets no later version add a removed input again. Returns false if the job has never removed one. */
    default boolean forgetRemovedInputs() {
        return false;
    }

    /** Notes that all workers have the current version. */
    default void endDeployment() {}

    /** Changes the current version as the {@code refusal} of a worker advises, or returns false. */
    default boolean followAdvice(String refusal) {
        return false;
    }
}

package dev.attest.faults.simulation.life;

import dev.attest.api.Application;
import dev.attest.api.Partitioner;
import dev.attest.api.StartPosition;
import dev.attest.faults.simulation.history.Coverage;
import dev.attest.payments.InputFormats;
import dev.attest.payments.Payments;
import dev.attest.testkit.simulation.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The payments job, each of whose deployments has a longer window. */
public final class PaymentsJob implements LifeJob {
    public static final long FIRST_WINDOW_SECONDS = 40;

    private static final Pattern FORMER_WINDOW = Pattern.compile("has had a window of (\\d+) s");

    private final PaymentsLifeModel model;
    private final Partitioner partitioner;
    private StartPosition start = StartPosition.OLDEST;
    private long windowSeconds = FIRST_WINDOW_SECONDS;

    public PaymentsJob(Scheduler scheduler, int taskCount, Coverage coverage) {
        model = new PaymentsLifeModel(taskCount, windowSeconds, coverage);
        partitioner = scheduler.drawElement(List.of(Partitioner.LEARNED, Partitioner.LEARNED, Partitioner.MURMUR2));
    }

    @Override
    public PaymentsLifeModel getModel() {
        return model;
    }

    /** {@code position} follows all records so far. It stays in each deployment of the first region. */
    public void setStart(StartPosition position) {
        start = position.withLookback(Duration.ofSeconds(windowSeconds));
        model.setStart(INPUT);
    }

    public long getWindowSeconds() {
        return windowSeconds;
    }

    @Override
    public Application createApplication(Set<String> heldInputs) {
        return createApplication(heldInputs, windowSeconds);
    }

    /** Returns the current version with another window. */
    public Application createApplication(Set<String> heldInputs, long otherWindowSeconds) {
        return Payments.createApplication(
                INPUT,
                OUTPUT,
                Duration.ofSeconds(otherWindowSeconds),
                partitioner,
                !heldInputs.isEmpty(),
                InputFormats.PLAIN,
                heldInputs.isEmpty() ? start : StartPosition.OLDEST);
    }

    @Override
    public List<String> listInputs() {
        return List.of(INPUT);
    }

    @Override
    public String beginDeployment(String addedInput) {
        windowSeconds += FIRST_WINDOW_SECONDS;
        model.beginDeployment(windowSeconds);
        return "longer window";
    }

    /** A snapshot can have the window of a canary. */
    @Override
    public boolean followAdvice(String refusal) {
        Matcher window = FORMER_WINDOW.matcher(refusal);
        if (!window.find() || Long.parseLong(window.group(1)) <= windowSeconds) {
            return false;
        }
        windowSeconds = Long.parseLong(window.group(1));
        return true;
    }

    @Override
    public void endDeployment() {
        model.endDeployment(windowSeconds);
    }
}

package dev.attest.faults.simulation;

import dev.attest.faults.dsl.Pipeline;
import dev.attest.faults.dsl.PipelineApplication;
import dev.attest.faults.dsl.PipelineGenerator;
import dev.attest.faults.simulation.history.Coverage;
import dev.attest.faults.simulation.workload.PipelineWorkload;
import dev.attest.testkit.simulation.Scheduler;
import java.util.function.Consumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.Serdes;
import org.jspecify.annotations.Nullable;

/** Runs the DSL {@link Pipeline} of a seed under that seed's faults. Its outputs must be those of its model. */
final class PipelineSimulation {
    private static final long INPUT_PERIOD_MS = 20_000;
    private static final long PROGRESS_TIMEOUT_MS = 180_000;
    private static final long POLL_INTERVAL_MS = 250;

    /** The time in which a repeated or surplus output would appear. */
    private static final long FINAL_PERIOD_MS = 6_000;

    private final Pipeline pipeline;
    private final PipelineWorkload workload;
    private final Simulation simulation;

    /** {@code trace} receives the pipeline, and one line per event. */
    PipelineSimulation(long seed, @Nullable Consumer<String> trace) {
        // Every record is written before its timestamp, so no floor can raise it.
        long startMs = Scheduler.START_EPOCH_MS + 2 * INPUT_PERIOD_MS;
        pipeline = new PipelineGenerator(~seed, startMs, seed % 3 == 0).drawPipeline();
        workload = new PipelineWorkload(pipeline);
        simulation = new Simulation(
                seed,
                random -> Scenario.drawAtLatestLevel(random, pipeline.taskCount()),
                (random, scenario) -> workload,
                trace);
        if (trace != null) {
            trace.accept(pipeline.toString());
        }
    }

    /** Returns what was reached, or throws {@link AssertionError} with the violated property. */
    Coverage run() {
        Environment environment = simulation.getEnvironment();
        pipeline.inputCounts()
                .forEach((topic, count) -> environment
                        .cluster()
                        .createTopic(topic, count, environment.scenario().maxRecordBytes()));
        environment.recorder().note("runs", environment.scenario().toString());
        for (int index = 0; index < pipeline.inputs().size(); index++) {
            var record =
                    PipelineApplication.createRecord(pipeline, pipeline.inputs().get(index));
            environment
                    .scheduler()
                    .schedule(
                            index * INPUT_PERIOD_MS / pipeline.inputs().size(),
                            () -> environment.cluster().append(serializeRecord(record)));
        }
        simulation.runFaults(environment.scenario().faults(), INPUT_PERIOD_MS + FINAL_PERIOD_MS);

        long clockWaitMs =
                pipeline.getLastTimestampMs() - environment.scheduler().getEpochMs();
        for (long waitMs = -Math.max(0, clockWaitMs);
                !workload.listMissingOutputs().isEmpty();
                waitMs += POLL_INTERVAL_MS) {
            if (waitMs > PROGRESS_TIMEOUT_MS) {
                throw new AssertionError("EveryResultAppears: the outputs lack "
                        + workload.listMissingOutputs().get(0) + "; the workers report "
                        + simulation.getFleet().describeWorkers());
            }
            simulation
                    .getFleet()
                    .listProcesses()
                    .forEach(process -> process.getClock().setEpochOffsetMs(0));
            simulation.runFor(POLL_INTERVAL_MS);
        }
        simulation.runFor(FINAL_PERIOD_MS);

        Coverage coverage = simulation.getCoverage();
        coverage.add("pipelines that match their model", 1);
        pipeline.operations().forEach(operation -> coverage.add("pipeline with " + operation.kind(), 1));
        pipeline.inputCounts()
                .values()
                .forEach(count -> coverage.add(
                        "input with " + (count < pipeline.taskCount() ? "fewer" : "no fewer")
                                + " partitions than tasks",
                        1));
        return coverage;
    }

    private static ProducerRecord<byte[], byte[]> serializeRecord(ProducerRecord<String, Long> record) {
        return new ProducerRecord<>(
                record.topic(),
                record.partition(),
                record.timestamp(),
                Serdes.String().serializer().serialize("", record.key()),
                Serdes.Long().serializer().serialize("", record.value()),
                record.headers());
    }
}

package dev.attest.faults.eventtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.attest.api.Application;
import dev.attest.api.ApplicationBuilder;
import dev.attest.api.InputRecord;
import dev.attest.api.Partitioning;
import dev.attest.api.Processor;
import dev.attest.api.Processors;
import dev.attest.api.Resource;
import dev.attest.api.TaskContext;
import dev.attest.api.Topic;
import dev.attest.api.TransientException;
import dev.attest.api.Window;
import dev.attest.log.ProducerRecords;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.serialization.Serdes;

/** Expresses a {@link RandomJob} in the public API. */
public final class JobApplication {
    /** Each task writes its {@link CallResult}s to its own partition. */
    public static final Topic<String, String> RESULTS = createTopic("results");

    private static final int FAILURE_INTERVAL = 150;

    /** The simulation permits a halt with this reason. */
    private static final String INJECTED_FAILURE = "injected failure";

    private final Set<Message> failedMessages = ConcurrentHashMap.newKeySet();
    private final RandomJob job;
    private final boolean hasProbe;
    private final ApplicationBuilder builder = Application.builder().addOutput(RESULTS, Partitioning.SAME_AS_INPUT);

    private JobApplication(RandomJob job) {
        this.job = job;
        hasProbe = job.getSettings().arrival() == RandomJob.Arrival.DELAYED;
    }

    public static Application buildApplication(RandomJob job) {
        JobApplication application = new JobApplication(job);
        job.listStores().forEach(application::addStore);
        job.getGraph().getDeclaredCallers().forEach(application::addCaller);
        application.applySettings(job.getSettings());
        return application.builder.build();
    }

    /** The key is the row's for a table, and otherwise the input's ID. */
    public static ProducerRecord<byte[], byte[]> createRecord(RandomJob job, JobInput input) {
        boolean isRow = job.getGraph().getCaller(input.source()).kind() == Caller.Kind.TABLE;
        String key = isRow ? input.getRowKey() : Integer.toString(input.id());
        String value = isRow
                ? Integer.toString(input.message().digest())
                : input.message().toString();
        return ProducerRecords.createRecord(
                input.source(),
                input.partition(),
                input.timestampMs(),
                key.getBytes(UTF_8),
                isRow && input.isTombstone() ? null : value.getBytes(UTF_8),
                new RecordHeaders());
    }

    /** Returns the task that has written {@code value} to a stage. */
    public static int parseSendingTask(String value) {
        return Integer.parseInt(value.substring(value.lastIndexOf('/') + 1));
    }

    private static Topic<String, String> createTopic(String name) {
        return Topic.of(name, Serdes.String(), Serdes.String());
    }

    private void applySettings(RandomJob.Settings settings) {
        if (hasProbe) {
            builder.addRepartition(FloorProbe.STAGE, task -> record -> {}).uses();
        }
        Duration maxDelay = Duration.ofMillis(settings.maxDelayMs());
        if (settings.requiresDeterminism()) {
            builder.requireDeterminism(maxDelay);
        } else if (!maxDelay.isZero() || builder.build().hasOrderedStages()) {
            builder.setMaxDelay(maxDelay);
        }
        if (settings.advancesWhenIdle()) {
            builder.advanceTimeWhenIdle(maxDelay);
        }
    }

    private void addStore(Store store) {
        switch (store.kind()) {
            case KEY_VALUE, TABLE -> builder.addStore(TaskCallContext.defineValues(store));
            case SET -> builder.addStore(TaskCallContext.defineSet(store));
            case TIMERS, WINDOWS -> {}
        }
    }

    private void addCaller(Caller caller) {
        Function<TaskContext, Processor<String, String>> factory = task -> {
            CallContext context = createContext(caller, task);
            return record -> processRecord(caller, context, record);
        };
        Topic<String, String> source = createTopic(caller.name());
        switch (caller.kind()) {
            case SOURCE -> builder.addInput(source, caller.mode(), factory);
            case DECLARED_TABLE -> builder.addInput(source, caller.mode(), Processors.declareTable(factory));
            case TABLE ->
                builder.addInput(
                        source,
                        caller.mode(),
                        Processors.materialize(
                                TaskCallContext.defineValues(caller.stores().get(0))));
            case STAGE -> addStage(caller, factory);
            case WINDOW_HANDLER -> addWindows(caller, caller.stores().get(0));
            case TIMER_HANDLER ->
                builder.addTimers(TaskCallContext.defineTimers(caller.stores().get(0)), task -> {
                    CallContext context = createContext(caller, task);
                    return (key, timeMs) -> runCall(caller, context, Message.parse(key), timeMs);
                });
        }
        if (caller.lookup() == Caller.Lookup.DECLARED_WITH_USES) {
            builder.uses(listResources(caller).toArray(Resource[]::new));
        }
    }

    private void addStage(Caller stage, Function<TaskContext, Processor<String, String>> factory) {
        Topic<String, String> topic = TaskCallContext.defineStage(stage.name());
        if (stage.feedbackDelayMs() == null) {
            builder.addOutput(topic).addInput(topic, stage.mode(), factory);
        } else {
            builder.addFeedback(topic, Duration.ofMillis(stage.feedbackDelayMs()), factory);
        }
    }

    private void addWindows(Caller handler, Store windows) {
        builder.addWindows(
                TaskCallContext.defineWindows(windows),
                task -> {
                    CallContext context = createContext(handler, task);
                    return (key, window, value) ->
                            runCall(handler, context, Message.parse(key).withDigest(value), window.endMs() - 1);
                },
                task -> late -> new TaskCallContext(task)
                        .writeResult(CallResult.ofLateRecord(
                                windows,
                                task.getStreamTimeMs(),
                                late.key(),
                                late.timestampMs(),
                                late.closedWindows().stream()
                                        .map(Window::startMs)
                                        .toList())));
    }

    private void processRecord(Caller caller, CallContext context, InputRecord<String, String> record) {
        Message message = Message.parse(record.requireValue());
        if (caller.isSource() && CallerLogic.isFiltered(message)) {
            return;
        }
        if (hasProbe && caller.isSource()) {
            FloorProbe.emitProbe(context, Integer.parseInt(record.requireKey()));
        }
        runCall(caller, context, message, record.getTimestampMs());
    }

    /** Some calls fail once, after all their writes. */
    private void runCall(Caller caller, CallContext context, Message message, long timestampMs) {
        job.createLogic(caller).runCall(context, message, timestampMs);
        if (message.digest() % FAILURE_INTERVAL == 1 && failedMessages.add(message)) {
            throw new TransientException(INJECTED_FAILURE);
        }
    }

    private CallContext createContext(Caller caller, TaskContext task) {
        TaskCallContext context = new TaskCallContext(task);
        switch (caller.lookup()) {
            case IN_FACTORY -> listResources(caller).forEach(context::lookUpResource);
            case STAGES_PER_CALL ->
                caller.stores().stream().map(TaskCallContext::defineStore).forEach(context::lookUpResource);
            case DECLARED_WITH_USES -> {}
        }
        return context;
    }

    private List<Resource> listResources(Caller caller) {
        return Stream.of(
                        caller.stores().stream().map(TaskCallContext::defineStore),
                        caller.stages().stream().map(TaskCallContext::defineStage),
                        Stream.of(FloorProbe.STAGE).filter(stage -> hasProbe && caller.isSource()))
                .<Resource>flatMap(resources -> resources)
                .toList();
    }
}

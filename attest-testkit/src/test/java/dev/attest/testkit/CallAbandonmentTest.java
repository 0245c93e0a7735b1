package dev.attest.testkit;

import static dev.attest.testkit.Fixtures.INPUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.Application;
import dev.attest.api.InputRecord;
import dev.attest.api.KeyValueSpec;
import dev.attest.api.Processor;
import dev.attest.api.TaskContext;
import dev.attest.api.Topic;
import dev.attest.api.WindowSpec;
import dev.attest.control.ControlRecord.RecordDecision;
import dev.attest.execution.ApplicationProgram;
import dev.attest.program.Execution;
import dev.attest.program.Program;
import dev.attest.program.RecordId;
import dev.attest.runtime.AbandonedCallError;
import dev.attest.testkit.simulation.SimulatedDisk;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.serialization.Serde;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** User code that hangs can be abandoned, whichever part of the runtime has called it. */
class CallAbandonmentTest {
    private final Deployment deployment = new Deployment(1, "input", "output");
    private final List<Execution> executions = new ArrayList<>();
    private final CompletableFuture<Void> hangStart = new CompletableFuture<>();
    private final CompletableFuture<Void> hangEnd = new CompletableFuture<>();
    private final KeyValueSpec<String, String> store = KeyValueSpec.of("store", Serdes.String(), createSerde("store"));
    private final Topic<String, String> output = Topic.of("output", Serdes.String(), createSerde("output"));
    private final WindowSpec<String, String> windows =
            WindowSpec.tumbling("windows", Serdes.String(), Serdes.String(), Duration.ofSeconds(1), Duration.ZERO);
    private String hangingCall = "";

    @ParameterizedTest
    @ValueSource(
            strings = {
                "process",
                "initial value",
                "updater",
                "scan",
                "store serializer",
                "store deserializer",
                "output serializer",
                "factory",
                "reject"
            })
    void abandonedThreadEndsWhenItsCallReturns(String call) throws Exception {
        hangingCall = call;
        var inputId = deployment
                .cluster
                .describeTopics(List.of("input"))
                .topics()
                .get("input")
                .id();
        var unusedAppend = deployment.operator.append(
                new RecordDecision(new RecordId("input", 0, 0), inputId, RecordDecision.Action.SKIP));
        deployment.sendToAll("input", "value", 0);
        Application application = Application.builder()
                .addStore(store)
                .addOutput(output)
                .addWindows(windows, task -> (key, window, value) -> {})
                .addInput(INPUT, this::createProcessor)
                .build();
        Program program = recordExecutions(new ApplicationProgram(application, TestDriver.APPLICATION_ID));
        var unusedWorker = new DriverWorker(
                program, deployment.scheduler, deployment.scheduler, deployment.cluster, new SimulatedDisk(0));
        FutureTask<Void> run = new FutureTask<>(deployment::settle, null);
        Thread thread = new Thread(run);
        thread.start();

        try {
            hangStart.get(1, TimeUnit.MINUTES);
            assertThat(executions)
                    .filteredOn(execution -> execution.abandonCall(thread) != null)
                    .hasSize(1);
        } finally {
            hangEnd.complete(null);
        }

        assertThat(run)
                .failsWithin(Duration.ofMinutes(1))
                .withThrowableOfType(ExecutionException.class)
                .withCauseInstanceOf(AbandonedCallError.class);
    }

    private Processor<String, String> createProcessor(TaskContext task) {
        enterCall("factory");
        return new Processor<>() {
            @Override
            public void process(InputRecord<String, String> record) {
                task.getKeyValueStore(store).put("key", enterCall("process"));
                task.getKeyValueStore(store).scan(null, null).forEach(entry -> enterCall("scan"));
                task.getWindowStore(windows)
                        .update("key", 0, () -> enterCall("initial value"), value -> enterCall("updater"));
                task.getOutput(output).emit("key", "value");
            }

            @Override
            public boolean reject(InputRecord<byte[], byte[]> record, String reason) {
                enterCall("reject");
                return false;
            }
        };
    }

    private Serde<String> createSerde(String name) {
        return Serdes.serdeFrom(
                (topic, value) -> {
                    enterCall(name + " serializer");
                    return new byte[0];
                },
                (topic, bytes) -> enterCall(name + " deserializer"));
    }

    private String enterCall(String call) {
        if (call.equals(hangingCall)) {
            hangStart.complete(null);
            hangEnd.join();
        }
        return call;
    }

    private Program recordExecutions(Program program) {
        return (Program) Proxy.newProxyInstance(
                Program.class.getClassLoader(), new Class<?>[] {Program.class}, (proxy, method, arguments) -> {
                    Object result = method.invoke(program, arguments);
                    if (result instanceof Execution execution) {
                        executions.add(execution);
                    }
                    return result instanceof Program derived ? recordExecutions(derived) : result;
                });
    }
}

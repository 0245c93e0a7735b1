package dev.attest.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.control.ControlReader;
import dev.attest.control.ControlRecord;
import dev.attest.log.Cursor;
import dev.attest.log.Log;
import dev.attest.log.LogException;
import dev.attest.log.LogReader;
import dev.attest.runtime.Loop;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import org.junit.jupiter.api.Test;

class ControlReaderTest {
    private final Deployment deployment = new Deployment(1);
    private final Host host = new Host();
    private boolean isDenied;

    @Test
    void readerContinuesAfterAFailure() {
        publishHalt(0);
        isDenied = true;
        publishHalt(1);
        assertThat(host.control.getFault()).contains("access denied");
        isDenied = false;
        publishHalt(2);
        assertThat(host.control.getFault()).isNull();
        assertThat(host.control.getTask(1).halt()).isNotNull();
    }

    @Test
    void lostRecordsRemainAFaultAfterTheLogHasGrownAgain() {
        publishHalt(0);
        publishHalt(1);
        deployment.cluster.getPartition(Deployment.INTERNAL_TOPICS.getControl()).loseTail(0);
        for (int partition = 0; partition < 4; partition++) {
            publishHalt(partition);
        }
        assertThat(host.control.getFault()).contains("claims can be missing", "restarts itself");
    }

    private void publishHalt(int partition) {
        var unused = deployment.operator.append(new ControlRecord.Halt(partition, "reason"));
        for (int step = 0; step < 500; step++) {
            host.step();
            deployment.scheduler.runFor(10);
        }
    }

    /** Wraps a log, its readers and their cursors, so that a poll fails while {@link #isDenied}. */
    private Object wrap(Class<?> type, Object target) {
        return Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, (proxy, method, arguments) -> {
            if (isDenied && method.getName().equals("poll")) {
                throw new LogException("access denied", null);
            }
            try {
                Object result = method.invoke(target, arguments);
                return result instanceof LogReader || result instanceof Cursor
                        ? wrap(method.getReturnType(), result)
                        : result;
            } catch (InvocationTargetException e) {
                throw e.getCause();
            }
        });
    }

    private final class Host extends Loop {
        final ControlReader control = new ControlReader(
                (Log) wrap(Log.class, deployment.cluster.connect()), Deployment.INTERNAL_TOPICS.getControl(), this);

        Host() {
            super(deployment.scheduler);
        }

        @Override
        protected void runStep() {
            control.poll(partition -> {});
        }
    }
}

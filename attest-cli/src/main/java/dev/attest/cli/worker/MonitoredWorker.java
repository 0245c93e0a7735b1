package dev.attest.cli.worker;

import dev.attest.Attest;
import dev.attest.RunningWorker;
import dev.attest.api.Application;
import dev.attest.cli.common.HttpEndpoints;
import dev.attest.cli.common.HttpEndpoints.Response;
import dev.attest.config.AttestConfig;
import dev.attest.control.ResultFormat;
import dev.attest.metrics.WorkerHealth;
import dev.attest.metrics.WorkerMetrics;
import dev.attest.payments.ResultCounters;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.DiskSpaceMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Starts a worker with metrics and health endpoints. A worker without a port never loads these classes. */
final class MonitoredWorker {
    private MonitoredWorker() {}

    static RunningWorker startWorker(
            Application application,
            AttestConfig config,
            HttpEndpoints endpoints,
            @Nullable ResultFormat resultFormat,
            RejectionMonitor rejections) {
        PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
        WorkerMetrics metrics = new WorkerMetrics(registry);
        metrics.observeCounters(ResultCounters.STATUSES, rejections::addIncreases);
        AtomicReference<RunningWorker> started = new AtomicReference<>();
        new JvmMemoryMetrics().bindTo(registry);
        new FileDescriptorMetrics().bindTo(registry);
        new DiskSpaceMetrics(config.getStateDirectory().toFile()).bindTo(registry);
        WorkerHealth health = new WorkerHealth(config);
        endpoints.serve(Map.of(
                "/metrics", () -> new Response(200, "text/plain; version=0.0.4", registry.scrape()),
                "/live",
                        () -> createResponse(Optional.ofNullable(started.get())
                                .map(RunningWorker::getStatus)
                                .flatMap(health::findLivenessProblem)),
                "/ready",
                        () -> createResponse(Optional.ofNullable(started.get())
                                .map(RunningWorker::getStatus)
                                .map(health::findReadinessProblem)
                                .orElse(Optional.of("the worker connects to Kafka")))));
        RunningWorker worker = Attest.start(application, config, metrics, resultFormat);
        metrics.bindStatus(worker::getStatus);
        started.set(worker);
        return worker;
    }

    private static Response createResponse(Optional<String> problem) {
        return Response.createText(problem.isPresent() ? 503 : 200, problem.orElse("ok"));
    }
}

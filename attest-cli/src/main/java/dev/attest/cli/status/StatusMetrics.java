package dev.attest.cli.status;

import dev.attest.runtime.Stall;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;

/** Formats a status as Prometheus metrics, which exist even while every worker is down. */
final class StatusMetrics {
    private StatusMetrics() {}

    static String formatStatus(StatusView status) {
        PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
        addGauge(registry, "attest.workers", status.workers().size());
        addGauge(registry, "attest.feature.level", status.upgrade().featureLevel());
        addGauge(registry, "attest.tasks.without.standby", status.countTasksWithoutStandby());
        addGauge(registry, "attest.tasks.without.partitioner", status.countTasksWithoutPartitioner());
        for (Stall.Cause cause : Stall.Cause.values()) {
            long taskCount = status.tasks().stream()
                    .filter(task -> task.stall() != null && task.stall().cause() == cause)
                    .count();
            addGauge(registry, "attest.tasks.stalled", taskCount, "cause", cause.name());
        }
        for (TaskRow task : status.tasks()) {
            addGauge(registry, "attest.task.input.lag", task.inputLag(), "task", Integer.toString(task.partition()));
        }
        return registry.scrape();
    }

    private static void addGauge(MeterRegistry registry, String name, long value, String... tags) {
        Gauge.builder(name, () -> value < 0 ? Double.NaN : (double) value)
                .tags(tags)
                .register(registry);
    }
}

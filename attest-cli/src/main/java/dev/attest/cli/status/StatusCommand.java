package dev.attest.cli.status;

import dev.attest.cli.common.ConnectionOptions;
import dev.attest.cli.common.ExitCodes;
import dev.attest.cli.common.HttpEndpoints;
import dev.attest.cli.common.HttpOptions;
import dev.attest.log.LogException;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "status",
        description =
                "Shows each task's worker, phase, lag and latest verdict. With --http-port, serves them as a read-only page.")
public final class StatusCommand implements Callable<Integer> {
    private static final long WATCH_INTERVAL_MS = 1000;
    private static final String CLEAR_SCREEN = "\033[H\033[2J";

    @Mixin
    ConnectionOptions connection = new ConnectionOptions();

    @Option(names = "--json", description = "Prints one line of JSON.")
    boolean isJson;

    @Option(names = "--watch", description = "Repeats every second.")
    boolean isWatching;

    @Mixin
    HttpOptions http = new HttpOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        try (StatusSource source = new StatusSource(connection.createReachableConfig());
                HttpEndpoints endpoints = http.bindEndpoints()) {
            if (endpoints != null) {
                StatusPage.servePage(endpoints, source::readCheckedStatus);
                System.out.println("Serving http://" + http.host + ":" + endpoints.getPort() + "/");
                Thread.currentThread().join();
            }
            printStatus(source.readCheckedStatus());
            while (isWatching) {
                Thread.sleep(WATCH_INTERVAL_MS);
                try {
                    printStatus(source.readCheckedStatus());
                } catch (LogException e) {
                    ExitCodes.reportError(e);
                }
            }
        }
        return ExitCodes.SUCCESS;
    }

    private void printStatus(StatusView status) {
        if (isJson) {
            System.out.println(StatusJson.formatStatus(status));
        } else {
            System.out.print((isWatching ? CLEAR_SCREEN : "") + StatusTable.formatStatus(status));
        }
    }
}

package dev.attest.cli;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of a command that can serve HTTP. */
public final class HttpOptions {
    @Option(
            names = "--http-port",
            paramLabel = "PORT",
            description = "Serves HTTP, without authentication. Default: no port is opened.")
    @Nullable
    Integer port;

    @Option(names = "--http-host", paramLabel = "HOST", description = "The address to bind. Default: ${DEFAULT-VALUE}.")
    public String host = "127.0.0.1";

    /** Returns null unless a port was given. */
    public @Nullable HttpEndpoints bindEndpoints() {
        return port == null ? null : new HttpEndpoints(host, port);
    }
}

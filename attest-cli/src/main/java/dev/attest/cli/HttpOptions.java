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

    /** Returns false if {@code name} is not one of these options. */
    public boolean setOption(String name, String value) {
        switch (name) {
            case "--http-port" -> port = Integer.valueOf(value);
            case "--http-host" -> host = value;
            default -> {
                return false;
            }
        }
        return true;
    }

    /** Returns null unless a port was given. */
    public @Nullable HttpEndpoints bindEndpoints() {
        return port == null ? null : new HttpEndpoints(host, port);
    }
}

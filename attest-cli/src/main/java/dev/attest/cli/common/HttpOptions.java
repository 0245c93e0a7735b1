package dev.attest.cli.common;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of a command that can serve HTTP. */
public final class HttpOptions {
    private static final String HTTP_PORT = "--http-port";
    private static final String HTTP_HOST = "--http-host";

    @Option(
            names = HTTP_PORT,
            paramLabel = "PORT",
            description = "Serves HTTP, without authentication. Default: no port is opened.")
    @Nullable
    Integer port;

    @Option(names = HTTP_HOST, paramLabel = "HOST", description = "The address to bind. Default: ${DEFAULT-VALUE}.")
    public String host = "127.0.0.1";

    /** Returns false if {@code name} is not one of these options. */
    public boolean setOption(String name, String value) {
        switch (name) {
            case HTTP_PORT -> port = Integer.valueOf(value);
            case HTTP_HOST -> host = value;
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

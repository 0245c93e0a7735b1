package dev.attest.bench.peer;

import java.util.LinkedHashMap;
import java.util.Map;

/** The command line of a peer: a list of {@code name=value} properties. */
public final class PeerArguments {
    private PeerArguments() {}

    /** Returns the properties in {@code arguments}. The last value of a repeated name wins. */
    public static Map<String, String> parse(String[] arguments) {
        Map<String, String> properties = new LinkedHashMap<>();
        for (String argument : arguments) {
            String[] pair = argument.split("=", 2);
            if (pair.length != 2) {
                throw new IllegalArgumentException("expected name=value, got '" + argument + "'");
            }
            properties.put(pair[0], pair[1]);
        }
        return properties;
    }
}

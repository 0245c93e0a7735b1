package dev.attest.examples;

import static java.time.Duration.ofMinutes;

import dev.attest.Attest;
import dev.attest.api.Application;
import dev.attest.api.Topic;
import dev.attest.config.AttestConfig;
import dev.attest.dsl.SessionWindows;
import dev.attest.dsl.StreamsBuilder;
import java.nio.file.Path;
import org.apache.kafka.common.serialization.Serdes;

/** Summarizes a user's clicks once 30 minutes have passed without another. */
public final class UserSessions {
    /** Key: user. Value: page. */
    public static final Topic<String, String> CLICKS = Topic.of("clicks", Serdes.String(), Serdes.String());

    /** Key: user. The timestamp is that of the session's last click. */
    public static final Topic<String, String> SESSIONS = Topic.of("sessions", Serdes.String(), Serdes.String());

    private UserSessions() {}

    public static Application createApplication() {
        StreamsBuilder builder = new StreamsBuilder();
        builder.stream(CLICKS)
                .windowedBy(SessionWindows.ofInactivityGapAndGrace(ofMinutes(30), ofMinutes(1)))
                .count("clicks")
                .toStream((user, session, count) -> count + " clicks since " + session.startMs())
                .to(SESSIONS);
        return builder.build();
    }

    public static void main(String[] arguments) {
        Attest.run(createApplication(), AttestConfig.load(Path.of(arguments[0])));
    }
}

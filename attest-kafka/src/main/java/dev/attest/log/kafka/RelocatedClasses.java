package dev.attest.log.kafka;

import java.util.List;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.security.oauthbearer.DefaultJwtRetriever;
import org.apache.kafka.common.security.oauthbearer.DefaultJwtValidator;

/** Classes of this module's private copy of kafka-clients, which other modules cannot name. */
public final class RelocatedClasses {
    /** The classes that take longest to initialize. */
    public static final List<Class<?>> SLOWEST = List.of(Errors.class, ApiKeys.class);

    /** Defaults of Kafka's settings load these by name. Without a reference, packaging would remove them. */
    static final List<Class<?>> LOADED_BY_NAME = List.of(DefaultJwtRetriever.class, DefaultJwtValidator.class);

    private RelocatedClasses() {}
}

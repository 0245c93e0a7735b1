package dev.attest.execution;

import dev.attest.api.InputRecord;
import dev.attest.api.Processor;
import dev.attest.api.SliceDeserializer;
import dev.attest.api.Topic;
import org.apache.kafka.common.serialization.Deserializer;
import org.apache.kafka.common.serialization.ListDeserializer;

/** Decides whether records can be, or need to be, deserialized ahead of their processing. */
final class Lookahead {
    private static final ClassValue<Boolean> OVERRIDES_PREFETCH = new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
            try {
                return type.getMethod("prefetch", InputRecord.class).getDeclaringClass() != Processor.class;
            } catch (NoSuchMethodException e) {
                throw new LinkageError(type + " is no Processor", e);
            }
        }
    };

    private Lookahead() {}

    static boolean overridesPrefetch(Processor<?, ?> processor) {
        return OVERRIDES_PREFETCH.get(processor.getClass());
    }

    /** Returns false if a deserializer of {@code topic} may overwrite its previous result, as a flyweight does. */
    static boolean createsIndependentObjects(Topic<?, ?> topic) {
        return createsIndependentObjects(topic.keySerde().deserializer())
                && createsIndependentObjects(topic.valueSerde().deserializer());
    }

    private static boolean createsIndependentObjects(Deserializer<?> deserializer) {
        return deserializer instanceof SliceDeserializer<?> slices
                ? slices.createsIndependentObjects()
                : deserializer.getClass().getPackageName().equals(Deserializer.class.getPackageName())
                        && !(deserializer instanceof ListDeserializer<?>);
    }
}

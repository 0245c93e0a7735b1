package dev.attest.control;

import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Finds the inputs of an application whose identity records, being of format version 1, do not give the topics' roles. */
public interface InputSearch extends AutoCloseable {
    /** Returns the inputs once they satisfy {@code isSufficient} or the search has ended, and null before. */
    @Nullable
    Set<String> poll(Predicate<Set<String>> isSufficient);

    @Override
    void close();
}

package dev.attest.control;

import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Finds the inputs of which the tasks' last commits show something that the control topic does not. */
public interface InputSearch extends AutoCloseable {
    /** Returns the inputs once they satisfy {@code isSufficient} or the search has ended, and null before. */
    @Nullable
    Set<String> poll(Predicate<Set<String>> isSufficient);

    @Override
    void close();
}

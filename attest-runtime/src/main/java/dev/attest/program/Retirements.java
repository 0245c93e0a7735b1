package dev.attest.program;

import java.util.Collections;
import java.util.List;
import java.util.SortedMap;

/**
 * The parts of earlier versions that an application explicitly gives up ({@code journal/job-changes.md}).
 *
 * @param droppedStores each is the name of a store, or the part of such names before their first '#'
 * @param successors by the name of a migrated store, that of the store which takes its entries
 */
public record Retirements(
        List<String> droppedStores, List<String> droppedTopics, SortedMap<String, String> successors) {
    public static final Retirements NONE = new Retirements(List.of(), List.of(), Collections.emptySortedMap());

    private static final String FORMER_PREFIX = "#former:";

    /** Returns the name under which a program finds what is left of the migrated store {@code name}. */
    public static String formatFormerName(String name) {
        return FORMER_PREFIX + name;
    }

    /** Returns the name that the application has given to the store {@code name}. */
    public static String getBaseName(String name) {
        return name.split("#", -1)[0];
    }

    public boolean dropsStore(String name) {
        return droppedStores.contains(name) || droppedStores.contains(getBaseName(name));
    }

    public boolean retiresStore(String name) {
        return dropsStore(name) || successors.containsKey(name);
    }
}

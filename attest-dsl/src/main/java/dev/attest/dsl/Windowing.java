package dev.attest.dsl;

/** One kind of windows. */
interface Windowing {
    /** Adds the stores and the handler of {@code aggregation}, and connects them to its input. */
    <K, V, A> WindowResults<K, A> addSteps(WindowAggregation<K, V, A> aggregation);
}

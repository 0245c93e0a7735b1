package dev.attest.api;

/** Names a {@link Counter}: the metric {@code attest.job.<name>} with one tag. Each distinct tag value is a time series. */
public record CounterSpec(String name, String tagName, String tagValue) {
    public CounterSpec {
        Arguments.checkName("counter", name);
        Arguments.checkName("tag", tagName);
    }
}

package dev.attest.harness.load;

/** A merchant's total before the first payment of a stream. {@code currency} is in upper case. */
public record OpeningTotal(String merchantId, String currency, long totalMinor, long paymentCount) {}

package dev.attest.harness.load;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Turns a valid payment into one that the contract rejects. */
final class MalformedValues {
    private static final List<UnaryOperator<String>> DEFECTS = List.of(
            valid -> "",
            valid -> "not JSON",
            valid -> "[" + valid + "]",
            valid -> valid + "{}",
            valid -> valid.substring(0, valid.length() / 2),
            valid -> valid.replace("payment_id", "id"),
            valid -> valid.replace("amount_minor", "amount"),
            valid -> valid.replace(",\"currency", ".5,\"currency"),
            valid -> valid.replace(",\"currency", "e2,\"currency"),
            valid -> valid.replace(",\"currency", "00000000000000000000,\"currency"),
            valid -> valid.replace("\"}", "X\"}"),
            valid -> valid.replace("}", ",\"currency\":\"EUR\"}"),
            valid -> valid.replace("id\":\"", "id\":\"\\ud800"),
            valid -> valid.replace("id\":\"", "id\":\"" + "x".repeat(256)),
            valid -> valid.replace("}", ",\"extra\":" + "[".repeat(70) + "]".repeat(70) + "}"));

    private MalformedValues() {}

    static byte @Nullable [] createValue(String validValue, long random) {
        int index = Math.floorMod(random, DEFECTS.size() + 1);
        return index == DEFECTS.size()
                ? null
                : DEFECTS.get(index).apply(validValue).getBytes(StandardCharsets.UTF_8);
    }
}

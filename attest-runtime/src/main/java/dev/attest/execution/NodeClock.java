package dev.attest.execution;

import dev.attest.program.OrderKey;
import java.util.function.Supplier;

/** The key of the latest call of the operator of one caller or store. It never decreases, even if that operator changes. */
final class NodeClock {
    private OrderKey baseKey;
    private Supplier<OrderKey> operatorKey = () -> OrderKey.MIN;

    NodeClock(OrderKey baseKey) {
        this.baseKey = baseKey;
    }

    OrderKey getKey() {
        return OrderKey.max(baseKey, operatorKey.get());
    }

    void raiseKey(OrderKey key) {
        baseKey = OrderKey.max(baseKey, key);
    }

    void followOperator(Supplier<OrderKey> lastKey) {
        baseKey = getKey();
        operatorKey = lastKey;
    }
}

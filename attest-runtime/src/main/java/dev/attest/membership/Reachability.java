package dev.attest.membership;

import java.util.List;

/**
 * The findings of one worker's {@link BrokerProbe}, as broker IDs in ascending order. A broker can be in neither list.
 *
 * @param reachable the brokers that answer, and have not failed to lately
 */
public record Reachability(List<Integer> reachable, List<Integer> unreachable) {
    public static final Reachability UNKNOWN = new Reachability(List.of(), List.of());
}

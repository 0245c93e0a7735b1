package dev.attest.membership;

import java.util.List;

/**
 * A stalled task, and the brokers that a worker must reach to advance it instead of its owner. Both lists are empty if the
 * coordinator runs a release that names no brokers.
 *
 * @param missedBrokers the brokers that the owner does not reach
 * @param leaders the leaders of the task's partitions
 */
public record ProbedTask(int partition, List<Integer> missedBrokers, List<Integer> leaders) {}

package dev.attest.placement.plan;

import dev.attest.control.ControlRecord;
import java.util.List;
import java.util.SortedMap;

/**
 * The planner's output.
 *
 * @param placements those that differ from the current ones, changes of owner first
 * @param moves the moves in progress by partition, which the next input carries
 */
public record Plan(List<ControlRecord.Placement> placements, SortedMap<Integer, Move> moves) {}

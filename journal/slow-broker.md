# One slow or dead broker

## Problem

A model tester slowed down a broker that had replicas of `__transaction_state`, but none of an input, an output or the changelog. Half of the tasks then waited 4 to 5 times as long. Sessions chose their IDs by the counts in the marker queues alone.

## Fix

`CoordinatorBalancer` prefers coordinators whose replicas the tasks depend on anyway, and leaves those that `SlowCoordinators` suspects. `SlowCoordinatorTest` and `CoordinatorChoiceTest` show it.

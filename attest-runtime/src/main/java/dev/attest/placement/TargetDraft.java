package dev.attest.placement;

import dev.attest.task.PhaseName;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** The target that {@link TargetPlanner} edits, with the totals from which its cost is computed. */
final class TargetDraft {
    /** A worker and what the draft gives it. */
    static final class Node {
        final WorkerView worker;
        final Set<Entry> owned = new LinkedHashSet<>();
        final Map<Group, Integer> countsByGroup = new LinkedHashMap<>();
        private final int[] countsByReplica = new int[Long.SIZE];
        private long replicaMask;

        /** How many standbys of {@link #owned} each other worker has. */
        final Map<Node, Integer> countsByStandby = new HashMap<>();

        double load;
        int standbyCount;

        Node(WorkerView worker) {
            this.worker = worker;
        }

        /** Returns its load per thread after adding {@code addedLoad}. */
        double getUtilization(double addedLoad) {
            return (load + addedLoad) / worker.threadCount();
        }

        int countTasks(Group group) {
            return countsByGroup.getOrDefault(group, 0);
        }

        /** Returns the number of brokers that {@code entry} would add to its transactions. */
        int countNewReplicas(Entry entry) {
            return Long.bitCount(entry.task.brokers().replicaMask() & ~replicaMask);
        }

        private void addReplicas(long mask, int sign) {
            for (long rest = mask; rest != 0; rest &= rest - 1) {
                int bit = Long.numberOfTrailingZeros(rest);
                countsByReplica[bit] += sign;
                replicaMask = countsByReplica[bit] > 0 ? replicaMask | (1L << bit) : replicaMask & ~(1L << bit);
            }
        }
    }

    /** The tasks with the same leaders, and the workers that own one of them. */
    static final class Group {
        final List<Entry> entries = new ArrayList<>();
        final Set<Node> owners = new LinkedHashSet<>();
    }

    /** The target of one task. */
    static final class Entry {
        final TaskView task;
        final Group group;
        final boolean isHalted;
        private List<Node> nodes = List.of();

        Entry(TaskView task, Group group, boolean isHalted) {
            this.task = task;
            this.group = group;
            this.isHalted = isHalted;
        }

        /** Returns the owner and then the standbys. */
        List<Node> getNodes() {
            return nodes;
        }

        Node getOwner() {
            return nodes.get(0);
        }

        boolean isMovable() {
            return !isHalted && !nodes.isEmpty() && getOwner().worker.isAvailable();
        }

        /** Gives {@code next} the role of {@code previous}, which gets the role of {@code next} if that has one. */
        void replace(Node previous, Node next) {
            edit(list -> list.replaceAll(node -> node == previous ? next : node == next ? previous : node));
        }

        void edit(Consumer<List<Node>> change) {
            addToTotals(-1);
            nodes = new ArrayList<>(nodes);
            change.accept(nodes);
            addToTotals(1);
        }

        private void addToTotals(int sign) {
            if (nodes.isEmpty()) {
                return;
            }
            Node owner = getOwner();
            owner.load += sign * task.weight();
            addCount(owner.countsByGroup, group, sign);
            owner.addReplicas(task.brokers().replicaMask(), sign);
            setMembership(owner.owned, this, sign > 0);
            setMembership(group.owners, owner, owner.countTasks(group) > 0);
            for (Node standby : nodes.subList(1, nodes.size())) {
                standby.standbyCount += sign;
                addCount(owner.countsByStandby, standby, sign);
            }
        }

        private static <K> void addCount(Map<K, Integer> counts, K key, int sign) {
            if (counts.merge(key, sign, Integer::sum) == 0) {
                counts.remove(key);
            }
        }

        private static <E> void setMembership(Set<E> set, E element, boolean isMember) {
            var unused = isMember ? set.add(element) : set.remove(element);
        }
    }

    final ClusterView cluster;
    final PlannerSettings settings;

    /** By partition. */
    final List<Entry> entries = new ArrayList<>();

    final SortedMap<Integer, Group> groups = new TreeMap<>();

    /** The workers that accept tasks. */
    final List<Node> candidates;

    /** The workers that take part in optional moves. */
    final List<Node> available;

    private final Map<WorkerView, Node> nodes = new HashMap<>();
    private final double tasksPerThread;
    private final int sequence;
    private final LongSupplier clockMs;

    TargetDraft(ClusterView cluster, PlannerSettings settings, int sequence, LongSupplier clockMs) {
        this.clockMs = clockMs;
        this.cluster = cluster;
        this.settings = settings;
        this.sequence = sequence;
        candidates = cluster.candidates.stream().map(this::getNode).toList();
        available =
                candidates.stream().filter(node -> node.worker.isAvailable()).toList();
        tasksPerThread = (double) cluster.tasks.size()
                / Math.max(
                        1,
                        cluster.candidates.stream()
                                .mapToInt(WorkerView::threadCount)
                                .sum());
        for (TaskView task : cluster.tasks) {
            WorkerView owner = cluster.findOwner(task);
            Group group = groups.computeIfAbsent(task.brokers().leaderGroup(), key -> new Group());
            Entry entry = new Entry(task, group, owner != null && owner.hasPhase(task, PhaseName.HALTED));
            entry.edit(list -> cluster.resolveRestarts(task.getTarget()).forEach(worker -> list.add(getNode(worker))));
            group.entries.add(entry);
            entries.add(entry);
        }
    }

    SearchBudget startStage() {
        return new SearchBudget(settings, clockMs);
    }

    Node getNode(WorkerView worker) {
        return nodes.computeIfAbsent(worker, Node::new);
    }

    /** Returns how many tasks {@code node} would own if all were spread evenly by count. */
    double getTaskShare(Node node) {
        return tasksPerThread * node.worker.threadCount();
    }

    /** Returns whether giving {@code entry} to {@code node} adds no copy. */
    boolean hasCopy(Entry entry, Node node) {
        return entry.getNodes().contains(node) || node.worker.getOffset(entry.task) >= 0;
    }

    /** Returns whether {@code receiver} may become the owner.  */
    boolean canMove(Entry entry, Node receiver) {
        return entry.isMovable() && !receiver.worker.isBlocked(entry.task);
    }

    boolean isSmall(Entry entry) {
        return cluster.getCopyBytes(entry.task) <= settings.smallCopyBytes();
    }

    /** Returns {@code list} from an index that differs from plan to plan, so that limited work skips nothing for good. */
    <T> List<T> rotate(List<T> list) {
        List<T> rotated = new ArrayList<>(list);
        Collections.rotate(rotated, new SplittableRandom(sequence).nextInt());
        return rotated;
    }
}

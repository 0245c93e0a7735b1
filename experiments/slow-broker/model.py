#!/usr/bin/env python3
"""A discrete-event model of the commits of 160 workers with one slow or dead broker (journal/slow-broker.md).

Each replication takes as long as the slowest replica. Each pair of a coordinator and a leader sends the markers of one transaction at
a time. Policies are in their settled state: the model has no detection, no rotation and no CPU time.
Policies: spread has even queues only; local prefers the tasks' own brokers; latency avoids the slow one; leave does so even if all tasks are
there; separate commits its tasks on the spare ID. The product does these. Not built: reserved gives the spare a coordinator on the slow broker;
third keeps a third of the coordinators for spares; per-set has a session for each replica set.
Usage: model.py [LAYOUT ...], of groups, groups-default-log and default."""
import collections, heapq, itertools, random, sys

WORKER_COUNT, TASK_COUNT, REPLICATION_MS, SLOW_FACTOR, DURATION_MS = 160, 2048, 27, 5, 30_000
INTERVAL_MS, FETCH_MS, DEATH_MS, FAILOVER_MS, VICTIM = 100, 20, 12_000, 9_000, 4


def create_layout(name, generator):
    """Returns the replicas of each task and of each partition of the transaction log."""
    def list_group(leader): return tuple(leader // 3 * 3 + (leader + index) % 3 for index in range(3))
    def list_stripes(broker_count, partition_count):
        stripes = []
        while len(stripes) < partition_count:
            order = generator.sample(range(broker_count), broker_count)
            stripes += [tuple(order[(start + index) % broker_count] for index in range(3)) for start in range(broker_count)]
        return stripes[:partition_count]
    if name == 'default': return sorted(list_stripes(12, TASK_COUNT)), list_stripes(12, 50)
    tasks = sorted(list_group(partition % 66) for partition in range(TASK_COUNT))
    return tasks, [list_group(p // 6 * 3 + p % 3) for p in range(132)] if name == 'groups' else next(
        log for log in iter(lambda: list_stripes(66, 50), None) if any(replicas[0] == VICTIM for replicas in log))


class Model:
    def __init__(self, layout, policy, fault, seed):
        self.random = random.Random(seed); self.fault = fault; self.policy = policy; self.now = 0; self.events = []; self.order = itertools.count()
        self.queue_ends = collections.Counter(); self.waits = {False: [], True: []}; self.transaction_count = 0
        tasks, self.log = create_layout(layout, self.random)
        self.workers = [tasks[index * TASK_COUNT // WORKER_COUNT:(index + 1) * TASK_COUNT // WORKER_COUNT] for index in range(WORKER_COUNT)]
        if 'per-set' in policy:
            self.workers = [[task for task in own if set(task) == ids] for own in self.workers for ids in dict.fromkeys(map(frozenset, own))]
        self.loads = collections.Counter(); choices = [None] * len(self.workers)
        for index in list(range(len(self.workers))) * 2:
            if choices[index] is not None: self.add_load(self.workers[index], choices[index], -1)
            choices[index] = min(self.random.sample(range(len(self.log)), len(self.log)), key=lambda first: self.compute_cost(self.workers[index], first))
            self.add_load(self.workers[index], choices[index], 1)
        for own, first in zip(self.workers, choices):
            slow = [task for task in own if VICTIM in task] if self.is_separated(own) else []
            self.start(self.run_session([task for task in own if task not in slow], self.list_replicas(first)[:2], INTERVAL_MS))
            if slow: self.start(self.run_session(slow, [self.select_spare(first)], 2 * INTERVAL_MS))

    def is_separated(self, own): return self.fault == 'slow' and 'separate' in self.policy and len({VICTIM in task for task in own}) == 2
    def list_replicas(self, first): return [self.log[(first + index) % len(self.log)] for index in range(3)]
    def is_reserved(self, replicas): return 'reserved' in self.policy and self.fault == 'slow' and VICTIM in replicas

    def select_spare(self, first):
        reserved = [replicas for replicas in self.log if self.is_reserved(replicas)]
        return self.random.choice(reserved) if reserved else self.list_replicas(first)[2]

    def list_pairs(self, own, first): return [(replicas[0], leader) for replicas in self.list_replicas(first)[:2] for leader in {task[0] for task in own}]

    def add_load(self, own, first, count):
        for pair in self.list_pairs(own, first): self.loads[pair] += count

    def compute_cost(self, own, first):
        counts = collections.Counter(); cost = 0
        for pair in self.list_pairs(own, first): counts[pair] += 1; cost += (0.26 * (self.loads[pair] + counts[pair])) ** 2
        for replicas in self.list_replicas(first)[:2]:
            if 'local' in self.policy: cost += sum(not set(replicas) <= set(task) for task in own) / len(own) / 2
            if 'latency' in self.policy and self.fault == 'slow' and VICTIM in replicas and ('leave' in self.policy or any(VICTIM not in task for task in own)): cost += 1e6
        if 'third' in self.policy and self.fault == 'slow':
            is_third = [replicas[0] % 3 == 0 for replicas in self.list_replicas(first)]
            cost += 1e3 * (is_third[0] + is_third[1] + 2 * (self.is_separated(own) and not is_third[2]))
        return cost

    def draw_replication_ms(self, brokers, start_ms):
        if self.fault == 'dead' and VICTIM in brokers and DEATH_MS <= start_ms < DEATH_MS + FAILOVER_MS: return DEATH_MS + FAILOVER_MS - start_ms
        draws = [self.random.lognormvariate(0, .35) for _ in range(len(brokers) - 1)]
        return REPLICATION_MS * max(*draws, self.fault == 'slow' and VICTIM in brokers and SLOW_FACTOR * self.random.lognormvariate(0, .5))

    def start(self, process): heapq.heappush(self.events, (self.random.uniform(0, 200), next(self.order), process))

    def run_session(self, tasks, coordinators, interval_ms):
        brokers_by_leader = collections.defaultdict(set)
        for task in tasks: brokers_by_leader[task[0]].update(task)
        ready_ms = [0] * len(coordinators); last_fetch_ms = self.now
        while True:
            index = ready_ms.index(min(ready_ms)); log = coordinators[index]
            yield max(ready_ms[index], last_fetch_ms + interval_ms, self.now)
            previous_ms, last_fetch_ms = last_fetch_ms, self.now
            yield self.now + FETCH_MS + self.draw_replication_ms((log[0], None), self.now) / 2
            yield self.now + max(self.draw_replication_ms(brokers, self.now) for brokers in brokers_by_leader.values())
            yield self.now + self.draw_replication_ms(log, self.now)
            end_ms = self.now
            for leader, brokers in brokers_by_leader.items():
                start_ms = max(self.now, self.queue_ends[log[0], leader]) + REPLICATION_MS / 3
                replicated_ms = {task: start_ms + self.draw_replication_ms(task, start_ms) for task in set(tasks) if task[0] == leader}
                self.queue_ends[log[0], leader] = max(replicated_ms.values()); end_ms = max(end_ms, *replicated_ms.values())
                for task in tasks:
                    if task[0] == leader and previous_ms > 5_000:
                        self.waits[VICTIM in task].append((replicated_ms[task] - self.random.uniform(previous_ms, last_fetch_ms), last_fetch_ms - previous_ms, id(task)))
            end_ms += self.draw_replication_ms(log, end_ms); ready_ms[index] = end_ms + self.draw_replication_ms(log, end_ms)
            self.transaction_count += 1

    def run(self):
        while self.now < DURATION_MS:
            self.now, _, process = heapq.heappop(self.events); heapq.heappush(self.events, (next(process), next(self.order), process))
        return self


def compute_quantiles(waits):
    waits = sorted(waits); totals = list(itertools.accumulate(weight for _, weight, _ in waits))
    return [round(next(wait[0] for wait, total in zip(waits, totals) if total >= fraction * totals[-1])) for fraction in (.5, .99)]


def compute_figures(layout, policy, seed):
    healthy, slow, dead = (Model(layout, policy, fault, seed).run() for fault in (None, 'slow', 'dead'))
    stalled = {task for wait, _, task in dead.waits[False] if wait > 3_000}
    return [*compute_quantiles(healthy.waits[False]), healthy.transaction_count / DURATION_MS * 1000, *compute_quantiles(slow.waits[False]),
            *compute_quantiles(slow.waits[True]), 100 * len(stalled) / len({task for _, _, task in dead.waits[False]})]


print('Means of three seeds | Healthy: p50, p99; transactions/s | Slow: without a replica | Slow: with one | Dead: others that stall')
for layout in sys.argv[1:] or ['groups', 'groups-default-log', 'default']:
    for policy in ('spread', 'local latency', 'local latency separate', 'local latency separate leave', 'local latency separate reserved',
                   'local latency separate third', 'local latency per-set'):
        means = [sum(values) / 3 for values in zip(*(compute_figures(layout, policy, seed) for seed in (1, 2, 3)))]
        print('{}, {} | {:.0f}, {:.0f}; {:.0f} | {:.0f}, {:.0f} | {:.0f}, {:.0f} | {:.1f}%'.format(layout, policy, *means), flush=True)

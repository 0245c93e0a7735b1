#!/usr/bin/env python3
"""Prints where the time of one run went. The directory has one subdirectory with the output of each machine."""
import argparse
import collections
import datetime
import functools
import glob
import json
import re
import statistics

PERCENTILES = [10, 30, 50, 70, 90, 95, 98, 99, 99.5, 99.9, 100]
COUNTED_LINES = ["continues as", "not answered this worker", "Refuting the report", "has been silent for", "is down", "Placing task"]
PHASES = "WAIT_FOR_FETCH FETCH PROCESS WAIT_FOR_WRITER ENCODE ADD_PARTITIONS PRODUCE END_TRANSACTION MARKERS".split()


def get_percentile(values, percentile):
    values = sorted(values)
    return values[min(len(values) - 1, int(len(values) * percentile / 100))] if values else float("nan")


def format_spread(values, digits=0, percentiles=(50, 90, 100)):
    values = list(values)
    return " / ".join(f"{get_percentile(values, percentile):.{digits}f}" for percentile in percentiles)


def read_rows(path, kind):
    with open(path, errors="replace") as file:
        return [line.split()[1:] for line in file if line.startswith(kind + " ")]


class Machine:
    def __init__(self, directory):
        self.directory = directory
        with open(f"{directory}/samples.jsonl") as file:
            records = [json.loads(line) for line in file if line.endswith("}\n")]
        self.header = records[0]
        self.role, self.index, self.start_time = (self.header[name] for name in ("role", "index", "start_time"))
        records = [records[0]] + [record for record in records[1:] if "role" not in record]
        for record in records:
            record["time"] -= self.start_time
        self.events = [record for record in records if "event" in record]
        self.samples = [record for record in records if "cpu" in record]
        self.loop_us = statistics.median([sample["loop_us"] for sample in self.samples if "loop_us" in sample] or [0])
        self.lines = []
        for path in glob.glob(f"{directory}/worker*.log"):
            with open(path, errors="replace") as file:
                self.lines += [(datetime.datetime.fromisoformat(line[:24]).timestamp() - self.start_time, line[25:])
                               for line in file if re.match(r"\d{4}-\d\d-\d\dT", line)]

    def get_samples(self, start, end, field="cpu"):
        return [sample for sample in self.samples if start - 1 <= sample["time"] <= end + 1 and field in sample]

    def get_shares(self, start, end):
        """Returns the percentages of the machine's time. 'other' is kernel networking, the tunnel and this sampler."""
        samples = self.get_samples(start, end)
        if len(samples) < 2:
            return {}
        ticks = [last - first for first, last in zip(samples[0]["cpu"], samples[-1]["cpu"])]
        processes = [sample["process"] for sample in samples if "process" in sample]
        own = sum(last[1] - first[1] if first[0] == last[0] else last[1] for first, last in zip(processes, processes[1:]))
        other = sum(ticks) - ticks[3] - ticks[4] - ticks[7] - own
        parts = {"process": own, "other": other, "disk": ticks[4], "stolen": ticks[7], "idle": ticks[3]}
        sent_bytes = samples[-1].get("sent_bytes", 0) - samples[0].get("sent_bytes", 0)
        return {name: 100 * value / sum(ticks) for name, value in parts.items()} | {
            "sent MB/s": sent_bytes / 1e6 / (samples[-1]["time"] - samples[0]["time"])}

    def get_rates(self, start, end, field):
        samples = self.get_samples(start, end, field)
        if len(samples) < 2 or samples[0]["process"][0] != samples[-1]["process"][0]:
            return {}
        first, last = ({name: value[0] if field == "threads" else value for name, value in sample[field].items()}
                       for sample in (samples[0], samples[-1]))
        return {name: (value - first.get(name, 0)) / (samples[-1]["time"] - samples[0]["time"]) for name, value in last.items()}

    def get_lines(self, start, end, pattern):
        return [(time, match) for time, line in self.lines if start <= time < end and (match := re.search(pattern, line))]

    @functools.cached_property
    def acquisitions(self):
        return [(time, int(match[1]), {name: int(value) for name, value in re.findall(r"(\w+)=(\d+)", match[2])})
                for time, match in self.get_lines(-1e9, 1e9, r"Task (\d+) acquired; steps in ms: (.*)")]

    def get_acquisitions(self, start, end):
        return [row for row in self.acquisitions if start <= row[0] < end]

    def count_new_copies(self, start, end):
        samples = [sample for sample in self.samples if "copies" in sample]
        return sum(len(set(last["copies"]) - set(first["copies"])) for first, last in zip(samples, samples[1:]) if start <= last["time"] < end)


def get_wait_percentiles(start, end):
    """Merges the windows of all shards, with linear interpolation between the recorded percentiles."""
    points = []
    for (_, time), (count, *values) in windows.items():
        if start <= time and time + 5 <= end:
            for low, high, low_ms, high_ms in zip([0] + PERCENTILES, PERCENTILES, [values[0] / 2] + values, values):
                points += [(low_ms + (high_ms - low_ms) * (step + 0.5) / 8, count * (high - low) / 800) for step in range(8)]
    points.sort()
    total = sum(weight for _, weight in points)
    result, covered, targets = [], 0, [50, 90, 99, 99.9]
    for value, weight in points:
        covered += weight
        while targets and covered >= total * targets[0] / 100:
            result.append(round(value))
            targets.pop(0)
    return result, round(total / (end - start))


def get_longest_waits(start, end):
    return [max((waits.get(second, -1) for second in range(int(start), int(end))), default=-1) for waits in maxima]


def get_plain_ms(kind, start, end, partitions=None):
    return [value for time, value, partition in plain[kind] if start <= time < end and (partitions is None or partition in partitions)]


def print_broker_effect(broker_id, start, end):
    """A value is one task's longest wait in one second, or the wait of one plain transaction."""
    affected = {task for topic in ("payments", "merchant-totals") for task, ids in replicas[topic].items() if broker_id in ids}
    owners = get_owners(start)
    affected_workers = {owners.get(task) for task in affected}
    neighbors = {task for task, owner in owners.items() if owner in affected_workers} - affected
    unaffected = set(range(len(maxima))) - affected
    print(f"  broker {broker_id}, {start}-{end} s; p50 / p90 / p99 / longest in ms:")
    for label, tasks in (("with a replica there", affected), ("without", unaffected), ("without, on a worker of the first", neighbors)):
        waits = [wait for task in tasks for second in range(start, end) if (wait := maxima[task].get(second, -1)) >= 0]
        print(f"    {len(tasks)} tasks {label}: {format_spread(waits, 0, (50, 90, 99, 100))}")
    probes = {partition for partition, ids in replicas["probe"].items() if broker_id in ids}
    for label, partitions in (("with a replica there", probes), ("without", set(replicas["probe"]) - probes)):
        waits = get_plain_ms("TXN", start, end, partitions)
        print(f"    {len(waits)} plain transactions {label}: {format_spread(waits, 0, (50, 90, 99, 100))};",
              f"R {format_spread(get_plain_ms('R', start, end, partitions), 0, (50, 99))}")


def print_broker_fault(name, start, duration, broker_id):
    print(f"{name.upper()} {start}-{start + duration} s: wait p50, p90, p99, p99.9 and events/s:", *get_wait_percentiles(start, start + duration))
    print("  its replicas:", *(f"{topic} {count}" for topic, partitions in replicas.items() if (count := sum(broker_id in ids for ids in partitions.values()))))
    for first, last in ((start - 15, start - 2), (start - 1, start + duration // 2), (start + duration // 2, start + duration)):
        print_broker_effect(broker_id, first, last)
    print_copies(start, start + duration)
    print_requests(start, start + duration)


def print_copies(start, end):
    sizes = [int(match[1]) for worker in workers for _, match in worker.get_lines(start, end, r"received and verified (\d+) bytes")]
    print(f"  {sum(len(worker.get_acquisitions(start, end)) for worker in workers)} acquisitions,",
          f"{sum(worker.count_new_copies(start, end) for worker in workers)} new copies, {len(sizes)} transfers of {sum(sizes) / 1e9:.1f} GB; log lines:",
          ", ".join(f"'{text}' {sum(len(worker.get_lines(start, end, text)) for worker in workers)}" for text in COUNTED_LINES))


def print_shares(label, machines, get_interval):
    shares = [share for machine in machines if (share := machine.get_shares(*get_interval(machine)))]
    if shares:
        print(f"  {label}, mean (highest) %:", ", ".join(
            f"{name} {statistics.mean(share[name] for share in shares):.0f} ({max(share[name] for share in shares):.0f})"
            for name in shares[0]))


def print_threads(label, machines, start, end):
    rates = [rate for machine in machines if (rate := machine.get_rates(start, end, "threads"))]
    totals = collections.Counter()
    for rate in rates:
        totals.update(rate)
    print(f"  {label} threads, ms/s:", ", ".join(f"{name} {total / len(rates):.1f}" for name, total in totals.most_common(13)))


def print_requests(start, end):
    totals = collections.defaultdict(lambda: [0] * 6)
    for broker in brokers:
        series = collections.defaultdict(list)
        for time, request, *values in read_rows(f"{broker.directory}/requests.log", "REQUEST"):
            if start - 1 <= int(time) / 1000 - broker.start_time <= end + 1:
                series[request].append([int(time) / 1000] + [int(value) for value in values])
        for request, rows in series.items():
            for column in range(6 if len(rows) > 1 else 0):
                totals[request][column] += (rows[-1][column + 1] - rows[0][column + 1]) / (rows[-1][0] - rows[0][0])
    if totals["EndTxn"][0]:
        print(f"  lookups for each transaction: {(totals['ListOffsets'][0] + totals['Metadata'][0]) / totals['EndTxn'][0]:.1f}")
    print("  requests/s of all brokers (mean ms: queue, local, remote, response queue, send):")
    for request, (count, *times) in sorted(totals.items(), key=lambda item: -item[1][0]):
        if count > 5 and request != "Fetch":
            print(f"    {request} {count:.0f} ({' '.join(f'{time / count:.1f}' for time in times)})")


def print_steady(start, end):
    print(f"STEADY {start}-{end} s: wait p50, p90, p99, p99.9 and events/s:", *get_wait_percentiles(start, end))
    print("  p50 / p99 of R:", format_spread(get_plain_ms("R", start, end), 0, (50, 99)),
          " of a plain transaction:", format_spread(get_plain_ms("TXN", start, end), 0, (50, 99)))
    rates = {worker: rate for worker in workers if (rate := worker.get_rates(start, end, "metrics"))}
    means = {worker: {phase: 1000 * rate.get(f"phase_sum.{phase}", 0) / rate[f"phase_count.{phase}"]
                      for phase in PHASES if rate.get(f"phase_count.{phase}")} for worker, rate in rates.items()}
    print("  workers' mean ms (median / 90% / last worker):",
          "; ".join(f"{phase.lower()} {format_spread(mean[phase] for mean in means.values() if phase in mean)}" for phase in PHASES))
    names = sorted({name for rate in rates.values() for name in rate if name.startswith(("kafka_req", "kafka_rec"))})
    print("  median worker per s:", ", ".join(f"{name[6:]} {statistics.median(rate.get(name, 0) for rate in rates.values()):.1f}" for name in names))
    print_copies(start, end)
    print("  tasks' longest wait:", format_spread(get_longest_waits(start, end)))
    sizes = [samples[-1]["metrics"].get("disk_bytes", 0) / 1e9 for worker in workers if (samples := worker.get_samples(start, end, "metrics"))]
    print(f"  state of a worker, GB: mean {statistics.mean(sizes or [0]):.2f};", format_spread(sizes, 2, (0, 50, 90, 100)), "(0, 50, 90, 100%)")
    for label, machines in (("workers", workers), ("brokers", brokers)):
        print_shares(label, machines, lambda _: (start, end))
        print_threads(label, machines, start, end)
    shares = {broker.index: broker.get_shares(start, end) for broker in brokers}
    for name in ("stolen", "idle"):
        print(f"  each broker's {name} %:", *(f"{share.get(name, 0):.0f}" for share in shares.values()))
    print("  a broker's sockets:", format_spread(sample["socket_count"] for broker in brokers for sample in broker.get_samples(start, end, "socket_count")))
    print_broker_effect(max(shares, key=lambda index: shares[index].get("stolen", 0)), start, end)
    print_requests(start, end)
    owners = get_owners(end)
    typical = {worker: statistics.median(max(maxima[task].get(second, -1) for task in tasks) for second in range(start, end))
               for worker in rates if (tasks := [task for task, owner in owners.items() if owner is worker])}
    print("  a worker's longest wait in a typical second:", format_spread(typical.values()), " loop_us:", format_spread(w.loop_us for w in workers))
    ranking = sorted(typical, key=typical.get)
    for worker in [ranking[0], ranking[len(ranking) // 2]] + ranking[-6:]:
        shares = worker.get_shares(start, end)
        print(f"    w{worker.index} {typical[worker]:.0f} ms, {rates[worker].get('task_processed', 0):.0f}/s, loop {worker.loop_us:.0f},",
              f"idle {shares['idle']:.0f}%, stolen {shares['stolen']:.0f}%:", *(f"{means[worker].get(phase, 0):.0f}" for phase in PHASES))


def get_owners(time):
    acquisitions = sorted((row[0], row[1], index) for index, worker in enumerate(workers) for row in worker.get_acquisitions(-1e9, time))
    return {task: workers[index] for _, task, index in acquisitions}


def print_acquisitions(start, end):
    print_steps([steps for worker in workers for _, _, steps in worker.get_acquisitions(start, end)], start, end)


def print_steps(rows, start, end):
    names = list(rows[0]) if rows else []
    print(f"  {len(rows)} acquisitions, ms from their start:",
          "; ".join(f"{name} {format_spread(row[name] for row in rows if name in row)}" for name in names))
    append_ms = max(1, get_percentile(get_plain_ms("R", start, end), 50))
    print(f"  their last step in R of {append_ms} ms:", format_spread((max(row.values()) / append_ms for row in rows), 1))


def print_single_faults(event, downtime_s, start, count):
    faults = sorted((record["time"], worker.index, worker) for worker in workers for record in worker.events
                    if record["event"] == event and start - 1 <= record["time"] < start + 7 * count)
    stalls, others, returns = [], [], []
    for time, _, worker in faults:
        waits, owners = get_longest_waits(time - 1, time + downtime_s), get_owners(time)
        stalls.append(max((waits[task] for task, owner in owners.items() if owner is worker), default=-1))
        others.append(max(waits[task] for task, owner in owners.items() if owner is not worker))
        waits = get_longest_waits(time + downtime_s, time + 7)
        returns.append(max((waits[task] for task, owner in owners.items() if owner is worker), default=-1))
    if faults:
        print(f"{event.upper()} from {start} s: stalls", *stalls, " other tasks", *others)
        print("  the same tasks until the next fault:", *returns)
        print_steps([steps for time, _, victim in faults if (owners := get_owners(time)) for worker in workers
                     for _, task, steps in worker.get_acquisitions(time, time + downtime_s) if owners.get(task) is victim], start, start + 7 * count)
        print_copies(faults[0][0], faults[-1][0] + 7)


def print_mass_fault(name, start, end):
    waits = get_longest_waits(start - 1, end)
    print(f"{name.upper()} {start}-{end} s: tasks' longest wait {format_spread(waits, 0, (50, 90, 99, 100))} (50, 90, 99, 100%)")
    print_acquisitions(start, end)
    print_copies(start, end)
    print("  the brokers' highest stolen %:", round(max(broker.get_shares(start, end).get("stolen", 0) for broker in brokers)))
    events = {worker: {record["event"]: record["time"] for record in worker.events if start <= record["time"] < end} for worker in workers}
    launches = {worker: times["start"] for worker, times in events.items() if "start" in times}
    print("  signal to exit, s:", format_spread((times["exit"] - times[name] for times in events.values() if name in times and "exit" in times), 1))
    for label, pattern in (("joined", "joins application"), ("first verdict", r"Task \d+: (REUSE|REPLAY)"), ("first commit", "acquired")):
        times = [lines[0][0] - launch for worker, launch in launches.items() if (lines := worker.get_lines(launch, end, pattern))]
        print(f"  launch to {label}, s ({len(times)} workers): {format_spread(times, 1)}")
    if name in ("zone", "roll"):
        owners = get_owners(start)
        print("  the restarted workers' tasks:", format_spread(waits[task] for task, owner in owners.items() if owner in launches))
        print("  longest wait in each 2 s:", *(max(get_longest_waits(time, time + 2)) for time in range(start - 2, end, 2)))
        print_shares("restarted workers in their first 10 s", launches, lambda worker: (launches[worker], launches[worker] + 10))
        print_shares("all workers", workers, lambda _: (start, end))
        for task in sorted(range(len(waits)), key=waits.__getitem__)[-5:]:
            second = max(range(start - 1, end), key=lambda second: maxima[task].get(second, -1))
            owner = get_owners(second + waits[task] / 1000)[task]
            print(f"    task {task} waited {waits[task]} ms from {second} s, ended on w{owner.index} (launched {launches.get(owner, 0):.0f} s):",
                  *(f"{name} {share:.0f}" for name, share in owner.get_shares(second, second + 2 + waits[task] / 1000).items()))
        return
    launch = min(launches.values())
    print(f"  launch at {launch:.1f} s; the last worker's at {max(launches.values()):.1f} s")
    first_commits = {}
    for time, task, worker in sorted(((row[0], row[1], worker) for worker in workers for row in worker.get_acquisitions(launch, end)), key=lambda row: row[0]):
        first_commits.setdefault(task, (time - launch, worker))
    print(f"  launch to each task's first commit, s ({len(first_commits)}):", format_spread((row[0] for row in first_commits.values()), 1))
    # A task has caught up when the first input after the launch waits under 1.5 s.
    caught_up = [next((second for second in range(int(launch), end) if 0 <= waits.get(second, -1) < 1500), end) - launch for waits in maxima]
    print("  launch to caught up, s:", format_spread(caught_up, 1))
    times = [time for time in sorted(result_counts) if launch <= time < end]
    print("  tasks with a wait above 1.5 s, every 5 s:", *(sum(waits.get(second, -1) >= 1500 for waits in maxima) for second in range(int(launch), end, 5)))
    print("  thousand results/s in each 5 s:", *((result_counts[time] - result_counts[time - 5]) // 5000 for time in times))
    for first, last in ((launch, launch + get_percentile([row[0] for row in first_commits.values()], 90)), (launch, launch + get_percentile(caught_up, 90))):
        print(f"  R {format_spread(get_plain_ms('R', first, last), 0, (50, 99))} in the first {last - first:.0f} s")
        print_shares("workers", workers, lambda _: (first, last))
        print_shares("brokers", brokers, lambda _: (first, last))
    print_threads("workers", workers, launch + 2, launch + 22)
    print_requests(launch - 5, launch + 20)
    if launch - start > 10:
        print("  R and a plain transaction without workers:", *(format_spread(get_plain_ms(kind, start + 5, launch), 0, (50, 99)) for kind in plain))
        print_shares("brokers without workers", brokers, lambda _: (start + 5, launch - 1))
    last_commits = {worker: time for time, worker in sorted(first_commits.values(), key=lambda row: row[0])}
    for worker in sorted(last_commits, key=last_commits.get)[-5:]:
        shares = worker.get_shares(launch, launch + last_commits[worker])
        print(f"    w{worker.index} last first commit {last_commits[worker]:.1f} s, {len(worker.get_acquisitions(launch, end))} acquisitions,",
              f"loop {worker.loop_us:.0f},", *(f"{name} {share:.0f}%" for name, share in shares.items()))


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("directory")
parser.add_argument("steady", nargs="*", help="intervals without faults, as FIRST_SECOND-LAST_SECOND")
options = parser.parse_args()
machines = sorted((Machine(path.removesuffix("/samples.jsonl")) for path in glob.glob(f"{options.directory}/*/samples.jsonl")),
                  key=lambda machine: machine.index)
workers, brokers, checkers = ([machine for machine in machines if machine.role == role] for role in ("worker", "broker", "check"))
windows, maxima, result_count = {}, [{} for _ in range(checkers[0].header["partition_count"])], 0
result_counts = collections.Counter()
for checker in checkers:
    log = f"{checker.directory}/check.log"
    for time, *values in read_rows(log, "WAITS"):
        windows[checker.index, int(time) // 1000 - checker.start_time] = [int(value) for value in values]
    for time, *values in read_rows(log, "MAXIMA"):
        for task, value in zip(range(checker.index, len(maxima), checker.header["count"]), values):
            maxima[task][int(time) // 1000 - checker.start_time] = int(value)
    for time, _, count, *_ in read_rows(log, "PROGRESS"):
        # A checker reports its progress 20 s after the start of the line's window.
        result_counts[int(time) // 1000 + 20 - checker.start_time] += int(count.replace(",", ""))
    report = read_rows(log, "REPORT")
    if report and report[0][1] == "PASSED:":
        result_count += int(report[0][2].replace(",", ""))
    else:
        print("NOT PASSED: shard", checker.index, *(report or read_rows(log, "PROGRESS"))[-1])
plain = {kind: [(int(time) / 1000 - checkers[0].start_time, int(value), int(partition))
                for time, value, partition in read_rows(f"{checkers[0].directory}/plain.log", kind)] for kind in ("R", "TXN")}
replicas = collections.defaultdict(dict)
for _, topic, partition, _, _, *ids in read_rows(f"{checkers[0].directory}/replicas.log", "REPLICAS"):
    replicas[topic][int(partition)] = set(map(int, ids))
schedule = [step.split(":") for step in checkers[0].header["schedule"].split(",")]
end_s = int(schedule[-1][1])
print(f"{result_count:,} results correct since the checker's start, in the shards that passed;", checkers[0].header["schedule"])
print("second:p50/p99/R", *(f"{second}:{waits[0]}/{waits[2]}/{get_percentile(get_plain_ms('R', second, second + 10), 50)}"
                            for second in range(0, end_s, 10) if (waits := get_wait_percentiles(second, second + 10)[0])))
for interval in options.steady:
    print_steady(*map(int, interval.split("-")))
schedule = [step for step in schedule if step[0] != "profile"]
for step, following in zip(schedule, schedule[1:]):
    if step[0] in ("kills", "pauses"):
        print_single_faults(step[0][:-1], 4 if step[0] == "kills" else 3, int(step[1]), int(step[2]))
    if step[0] in ("slow-broker", "kill-broker"):
        print_broker_fault(step[0], *map(int, step[1:4]))
    if step[0] in ("zone", "roll", "all", "outage"):
        print_mass_fault(step[0], int(step[1]), int(following[1]) - 2)
warnings = collections.Counter(re.sub(r"[0-9a-f]{8}|\d+", "N", match[0])[:130]
                               for worker in workers for _, match in worker.get_lines(0, end_s, r"(WARN|ERROR) .*"))
for text, count in warnings.most_common(20):
    print(count, text)

#!/usr/bin/env python3
"""Runs one machine's part of a schedule. Every machine gets the same schedule and the same start time.

The schedule is a list of NAME:SECOND[:ARGUMENT...], separated by commas. README.md lists the steps.
"""
import argparse
import glob
import http.client
import json
import os
import re
import shutil
import signal
import subprocess
import tempfile
import threading
import time
import urllib.request

DIRECTORY = os.path.dirname(os.path.abspath(__file__))
ZONE_COUNT = 10
FAULT_INTERVAL_S = 7


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--role", choices=["broker", "load", "check", "worker"], required=True)
    parser.add_argument("--index", type=int, required=True, help="among the machines of this role")
    parser.add_argument("--count", type=int, required=True, help="the machines of this role")
    parser.add_argument("--server", required=True)
    parser.add_argument("--distributions", required=True, help="a directory of unpacked distributions; 'tools' runs the clients")
    parser.add_argument("--state-directory", required=True)
    parser.add_argument("--output-directory", required=True)
    parser.add_argument("--application-id", required=True)
    parser.add_argument("--imported-count", type=int, default=0)
    parser.add_argument("--workers-per-machine", type=int, default=1)
    parser.add_argument("--partition-count", type=int, default=2048)
    parser.add_argument("--base-port", type=int, default=7400, help="of the workers; each takes two ports")
    parser.add_argument("--broker-command", help="a shell command that starts this machine's broker again")
    parser.add_argument("start_time", type=int)
    parser.add_argument("schedule")
    return parser.parse_args()


def read_file(path):
    with open(path) as file:
        return file.read()


def start_process(name, command, **environment):
    with open(os.path.join(options.output_directory, f"{name}.log"), "a") as log:
        return subprocess.Popen(command, stdout=log, stderr=log, env=os.environ | environment)


def start_probe(name, heap, *arguments):
    class_path = f"{options.distributions}/tools/lib/*:{options.distributions}/tools/probe"
    return start_process(name, ["java", f"-Xmx{heap}", "-XX:+UseG1GC", "-XX:MaxGCPauseMillis=20", "-cp", class_path,
                                f"-Dpartition.count={options.partition_count}", "Probe", *map(str, arguments)])


def start_load(name, *arguments):
    return start_process(name, [f"{options.distributions}/tools/bin/attest", "load", "--bootstrap-server", options.server,
                                "--application-id", options.application_id, "--merchants=9000000", "--skew=0.8",
                                *arguments], JAVA_OPTS="-Xmx6g -XX:+UseG1GC -XX:MaxGCPauseMillis=30")


def wait_until(second):
    time.sleep(max(0, options.start_time + second - time.time()))


def write_record(**fields):
    with open(f"{options.output_directory}/samples.jsonl", "a") as file:
        file.write(json.dumps({"time": round(time.time(), 3)} | fields, separators=(",", ":")) + "\n")


def read_thread_times(process_id):
    """Returns, by thread name without digits, the ms on a core and the ms in the run queue."""
    times = {}
    for directory in glob.glob(f"/proc/{process_id}/task/*"):
        name = re.sub(r"\d+$", "", read_file(f"{directory}/comm").strip())
        running, queued = (int(field) // 10**6 for field in read_file(f"{directory}/schedstat").split()[:2])
        times[name] = [sum(pair) for pair in zip(times.get(name, (0, 0)), (running, queued))]
    return {name: pair for name, pair in times.items() if pair[0] > 20}


def list_copies():
    paths = glob.glob(f"{options.state_directory}/*/{options.application_id}/[0-9]*")
    return sorted(int(name) for name in map(os.path.basename, paths) if name.isdigit())


def sample_machine(get_process_id):
    """Records the machine's counters every 2 s, and the threads, the metrics and the core's speed every 10 s."""
    previous_copies = None
    while True:
        time.sleep(2 - time.time() % 2)
        sample = {"cpu": [int(field) for field in read_file("/proc/stat").split()[1:9]]}
        disks = [line.split() for line in read_file("/proc/diskstats").splitlines() if re.search(r" (vd|sd)[a-z] ", line)]
        sample["disk"] = [sum(int(row[column]) for row in disks) for column in (5, 9, 12)]
        interfaces = [line.split() for line in read_file("/proc/net/dev").splitlines()[2:]]
        sample["sent_bytes"] = max(int(row[9]) for row in interfaces if row[0] != "lo:")
        if options.role == "worker" and (copies := list_copies()) != previous_copies:
            sample["copies"] = previous_copies = copies
        try:
            process_id = get_process_id()
            sample["process"] = [process_id, sum(map(int, read_file(f"/proc/{process_id}/stat").split()[13:15]))]
            if round(time.time()) % 10 == 0:
                sample["threads"] = read_thread_times(process_id)
                sample["free_bytes"] = shutil.disk_usage(options.state_directory).free
                sample["socket_count"] = sum(int(count) for name in ("sockstat", "sockstat6") for path in glob.glob(f"/proc/net/{name}")
                                             for count in re.findall(r"TCP6?: inuse (\d+)", read_file(path)))
                start_s = time.thread_time()
                sum(range(100_000))
                sample["loop_us"] = round(1e6 * (time.thread_time() - start_s))
                if options.role == "worker":
                    sample["metrics"] = read_metrics()
        except (OSError, http.client.HTTPException):
            pass  # The worker is down.
        write_record(**sample)


def read_metrics():
    metrics = {}
    for line in urllib.request.urlopen(f"http://127.0.0.1:{options.base_port + 1}/metrics", timeout=1.5).read().decode().splitlines():
        match = re.match(r"attest_(commit_phase_seconds_(?:sum|count)|kafka_\w+_total|busy_seconds_total|disk_bytes|tasks"
                         r"|task_processed_total|sessions_ended_total|wipes_total)(?:\{(.*)\})? (\S+)", line)
        if match:
            label = re.search(r'(?:phase|client)="(\w+)"', match[2] or "")
            name = match[1].replace("commit_phase_seconds", "phase").replace("_total", "") + (f".{label[1]}" if label else "")
            metrics[name] = round(metrics.get(name, 0) + float(match[3]), 3)
    return {name: value for name, value in metrics.items() if value}


class Worker:
    def __init__(self, slot):
        self.slot = slot
        self.number = options.index + slot * options.count
        self.process = None
        self.variant = None

    def start(self):
        """The variant is a distribution's name, and optionally +NAME=VALUE for each setting, or +-DNAME=VALUE for the JVM."""
        distribution, *settings = self.variant.split("+")
        config = f"{options.output_directory}/worker{self.slot}.properties"
        with open(config, "w") as file:
            file.write("".join(f"{setting}\n" for setting in settings if setting[0] != "-"))
        java_options = [setting for setting in settings if setting[0] == "-"]
        # The trace polls the brokers for markers, so only a sample of the workers has it.
        if self.slot == 0 and self.number % 7 == 0:
            java_options.append("-Dorg.slf4j.simpleLogger.log.dev.attest.commit.CommitTrace=debug")
        write_record(event="start", worker=self.number)
        self.process = start_process(
            f"worker{self.number}",
            [f"{options.distributions}/{distribution}/bin/attest", "payments", "--bootstrap-server", options.server,
             "--application-id", options.application_id, "--state-directory", f"{options.state_directory}/{self.slot}",
             "--zone", f"z{self.number % ZONE_COUNT}", "--name", f"w{self.number}", "--config", config,
             "--peer-port", str(options.base_port + 2 * self.slot), "--http-port", str(options.base_port + 2 * self.slot + 1)],
            JAVA_OPTS=" ".join(java_options), ATTEST_CACHE_DIRECTORY=f"{tempfile.gettempdir()}/attest-cache-{distribution}")

    def send_signal(self, event, number):
        write_record(event=event, worker=self.number)
        self.process.send_signal(number)

    def restart(self, second, event, number, downtime_s):
        wait_until(second)
        self.send_signal(event, number)
        self.process.wait()
        write_record(event="exit", worker=self.number)
        wait_until(second + downtime_s)
        self.start()

    def run_step(self, name, second, arguments):
        zone = self.number % ZONE_COUNT
        victims = [(17 * index + second) % options.count for index in range(int(arguments[0]))] if name in ("kills", "pauses") else []
        if name == "start":
            wait_until(second)
            self.variant = arguments[0]
            self.start()
        elif name == "kills" and self.number in victims:
            self.restart(second + FAULT_INTERVAL_S * victims.index(self.number), "kill", signal.SIGKILL, 4)
        elif name == "pauses" and self.number in victims:
            wait_until(second + FAULT_INTERVAL_S * victims.index(self.number))
            self.send_signal("pause", signal.SIGSTOP)
            time.sleep(3)
            self.process.send_signal(signal.SIGCONT)
        elif name == "zone" and zone == second % ZONE_COUNT:
            self.restart(second, "zone", signal.SIGKILL, 6)
        elif name == "roll":
            self.variant = arguments[1] if len(arguments) > 1 else self.variant
            self.restart(second + int(arguments[0]) * zone, "roll", signal.SIGTERM, 0)
        elif name == "all":
            self.variant = arguments[1] if len(arguments) > 1 else self.variant
            self.restart(second, "all", signal.SIGKILL, int(arguments[0]))
        elif name == "profile" and self.number < 2:
            wait_until(second)
            start_process("profile", ["jcmd", str(self.process.pid), "JFR.start", "settings=profile", f"duration={arguments[0]}s",
                                      f"filename={options.output_directory}/{second}.jfr"])
        elif name == "stop":
            wait_until(second)
            self.process.kill()
        elif name == "end":
            wait_until(second)

    def run_schedule(self):
        for name, second, arguments in steps:
            self.run_step(name, second, arguments)


def run_workers():
    workers = [Worker(slot) for slot in range(options.workers_per_machine)]
    threading.Thread(target=sample_machine, args=[lambda: workers[0].process and workers[0].process.pid], daemon=True).start()
    threads = [threading.Thread(target=worker.run_schedule) for worker in workers]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()


def get_broker_process_id():
    return int(re.findall(r"process ID (\d+)", read_file(f"{options.state_directory}.log"))[-1])


def throttle_broker(end_second, stopped_ms):
    """Stops the broker for stopped_ms of every 500 ms."""
    process_id = get_broker_process_id()
    while time.time() < options.start_time + end_second:
        os.kill(process_id, signal.SIGSTOP)
        time.sleep(stopped_ms / 1000)
        os.kill(process_id, signal.SIGCONT)
        time.sleep(0.5 - stopped_ms / 1000)


def request_verdict():
    """Waits until the checker has a result for all input, or has given up, and copies its lines of this schedule."""
    path = f"{options.state_directory}/check.log"
    report_count = read_file(path).count("REPORT ")
    process_id = int(read_file(f"{options.state_directory}/check.pid"))
    os.kill(process_id, signal.SIGUSR1)
    while read_file(path).count("REPORT ") == report_count and os.path.exists(f"/proc/{process_id}"):
        time.sleep(2)
    with open(path) as source, open(f"{options.output_directory}/check.log", "w") as target:
        target.writelines(line for line in source
                          if not (match := re.match(r"[A-Z]+ (\d{13}) ", line)) or int(match[1]) >= 1000 * options.start_time)


def run_client_step(name, second, arguments):
    """Returns the process that this machine starts for the step, if any."""
    role, index = options.role, options.index
    if name == "create" and (role, index) == ("load", 0):
        return start_probe("create", "1g", "create", options.server, *arguments)
    if name == "import" and role == "load":
        if index == 0:
            processes.append(start_probe("trim", "1g", "trim-imports", options.server, options.application_id))
        count = options.imported_count // options.count
        return start_load("import", "--import", "--seed=1", f"--first-index={index * count}", f"--count={count}",
                          f"--threads={arguments[0]}", f"--rate={int(arguments[1]) // options.count}")
    if name == "check" and role == "check":
        # The checker's model needs all input, so it continues through later schedules on the same topics.
        checker = start_probe(f"{options.state_directory}/check", "12g", "check", options.server, index, options.count, options.imported_count)
        with open(f"{options.state_directory}/check.pid", "w") as file:
            file.write(str(checker.pid))
    if name == "verdict" and role == "check":
        request_verdict()
    if name == "plain" and (role, index) == ("check", 0):
        processes.append(start_probe("replicas", "512m", "replicas", options.server))
        return start_probe("plain", "1g", "plain", options.server)
    if name == "slow-broker" and (role, index) == ("broker", int(arguments[1])):
        throttle_broker(second + int(arguments[0]), int(arguments[2]))
    if name == "kill-broker" and (role, index) == ("broker", int(arguments[1])):
        os.kill(get_broker_process_id(), signal.SIGKILL)
        wait_until(second + int(arguments[0]))
        start_process(options.state_directory, ["sh", "-c", options.broker_command])
    if name == "load" and role == "load":
        config = f"{options.output_directory}/load.properties"
        with open(config, "w") as file:
            file.write("producer.linger.ms=100\nproducer.buffer.memory=268435456\n")
        return start_load("load", f"--duration={arguments[0]}s", f"--rate={int(arguments[1]) // options.count}",
                          f"--seed={1000 * second + index + 2}", "--config", config)
    if name == "retries" and (role, index) == ("load", 0):
        return start_load("retries", f"--duration={arguments[0]}s", f"--rate={arguments[1]}", "--seed=1", "--duplicates=0",
                          f"--first-index={arguments[2]}")


def run_clients():
    if options.role == "broker":
        processes.append(start_probe("requests", "128m", "broker", get_broker_process_id()))
    threading.Thread(target=sample_machine, args=[get_broker_process_id if options.role == "broker" else os.getpid], daemon=True).start()
    for name, second, arguments in steps:
        wait_until(second)
        if name == "end":
            for process in processes:
                process.terminate()
        elif process := run_client_step(name, second, arguments):
            processes.append(process)


options = parse_arguments()
steps = [(name, int(second), arguments) for name, second, *arguments in (step.split(":") for step in options.schedule.split(","))]
processes = []
os.makedirs(options.state_directory, exist_ok=True)
os.makedirs(options.output_directory, exist_ok=True)
write_record(role=options.role, index=options.index, count=options.count, start_time=options.start_time, schedule=options.schedule,
             partition_count=options.partition_count)
run_workers() if options.role == "worker" else run_clients()

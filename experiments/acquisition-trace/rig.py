#!/usr/bin/python3
"""Times failovers and handovers on brokers behind delaying proxies. See README.md."""
import json, multiprocessing, os, random, re, shutil, signal, statistics, subprocess, sys, time, urllib.request
from confluent_kafka import Consumer, Producer, TopicPartition
from confluent_kafka.admin import AdminClient, NewTopic

BASE_PORT = int(os.environ['BASE_PORT']); ROOT = os.environ['RUN_DIRECTORY']
CLIENT_DELAY_MS = int(os.environ.get('CLIENT_DELAY_MS', 10)); BROKER_DELAY_MS = int(os.environ.get('BROKER_DELAY_MS', 15))
WORKER_COUNT = int(os.environ.get('WORKER_COUNT', 3)); TASKS_PER_WORKER = int(os.environ.get('TASKS_PER_WORKER', 13))
TASK_COUNT = TASKS_PER_WORKER * WORKER_COUNT
DIRECT = f'127.0.0.1:{BASE_PORT}'; PROXIED = f'127.0.0.1:{BASE_PORT + 20}'
JAVA_OPTIONS = '-XX:+UseSerialGC -XX:TieredStopAtLevel=1'
API_NAMES = {0: 'Produce', 1: 'Fetch', 2: 'ListOffsets', 3: 'Metadata', 8: 'OffsetCommit', 9: 'OffsetFetch', 10: 'FindCoordinator', 18: 'ApiVersions',
             22: 'InitProducerId', 23: 'OffsetForLeaderEpoch', 24: 'AddPartitionsToTxn', 26: 'EndTxn', 32: 'DescribeConfigs', 60: 'DescribeCluster',
             61: 'DescribeProducers', 65: 'DescribeTransactions', 66: 'ListTransactions', 75: 'DescribeTopicPartitions'}

def start_process(command, log_path, java_options=''):
    log = open(log_path, 'a')
    return subprocess.Popen(list(map(str, command)), stdout=log, stderr=log, stdin=subprocess.DEVNULL, cwd=ROOT,
                            env=dict(os.environ, JAVA_OPTS=f'{java_options} {JAVA_OPTIONS}', ATTEST_CACHE_DIRECTORY=ROOT + '/cache'))

def wait_until(condition, timeout_s=120):
    deadline = time.time() + timeout_s
    while not condition():
        if time.time() > deadline: raise TimeoutError(f'no success within {timeout_s} s')
        time.sleep(.5)

def start_brokers(distribution):
    os.makedirs(ROOT); processes = []
    java = ['java', '-Xmx600m', '-XX:+UseSerialGC', '-Xmn100m', '-Dorg.slf4j.simpleLogger.defaultLogLevel=warn', '-cp', distribution + '/lib/broker/*']
    for listen_port, delay_ms, log_name in ((20, CLIENT_DELAY_MS, 'requests'), (40, BROKER_DELAY_MS, 'replication')):
        processes.append(start_process(java[:4] + [os.path.dirname(os.path.abspath(__file__)) + '/DelayProxy.java',
                                                   BASE_PORT + listen_port, BASE_PORT + listen_port - 10, 3, delay_ms], f'{ROOT}/{log_name}.log'))
    for index in range(3):
        port = BASE_PORT + index; path = f'{ROOT}/b{index}.properties'
        open(path, 'w').write('\n'.join(f'''node.id={index} process.roles=broker{",controller" if index == 0 else ""} log.dirs={ROOT}/b{index}
controller.listener.names=CONTROLLER controller.quorum.voters=0@127.0.0.1:{BASE_PORT + 9} inter.broker.listener.name=INTERNAL
listeners=DIRECT://127.0.0.1:{port},PROXIED://127.0.0.1:{port + 10},INTERNAL://127.0.0.1:{port + 30}{f",CONTROLLER://127.0.0.1:{BASE_PORT + 9}" if index == 0 else ""}
advertised.listeners=DIRECT://127.0.0.1:{port},PROXIED://127.0.0.1:{port + 20},INTERNAL://127.0.0.1:{port + 40}
listener.security.protocol.map=DIRECT:PLAINTEXT,CONTROLLER:PLAINTEXT,PROXIED:PLAINTEXT,INTERNAL:PLAINTEXT auto.create.topics.enable=false
default.replication.factor=3 min.insync.replicas=2 offsets.topic.num.partitions=3 transaction.state.log.num.partitions=12 num.network.threads=1
add.partitions.to.txn.retry.backoff.ms=2 add.partitions.to.txn.retry.backoff.max.ms=2000 replica.fetch.backoff.ms=50
log.cleaner.dedupe.buffer.size=16777216 log.index.size.max.bytes=196608 log.segment.delete.delay.ms=1000'''.split()))
        start_process(java + ['kafka.tools.StorageTool', 'format', '--cluster-id=traceAAAAAAAAAAAAAAAAA', '--config=' + path], f'{ROOT}/b{index}.log').wait()
        processes.append(start_process(java + ['kafka.Kafka', path], f'{ROOT}/b{index}.log'))
    open(ROOT + '/classpath', 'w').write(java[-1]); open(ROOT + '/pids', 'w').write(' '.join(str(process.pid) for process in processes))
    admin = AdminClient({'bootstrap.servers': DIRECT, 'log_level': 0})
    wait_until(lambda: len(admin.list_topics(timeout=100).brokers) == 3)

def stop_brokers():
    for pid in open(ROOT + '/pids').read().split(): os.kill(int(pid), signal.SIGKILL)
    time.sleep(1); shutil.rmtree(ROOT)

def record_waits(topic, path):
    """Writes the time, the partition and the wait of the oldest result of each partition in each poll, in ms."""
    consumer = Consumer({'bootstrap.servers': DIRECT, 'group.id': 'observer', 'enable.auto.commit': False, 'log_level': 0, 'fetch.wait.max.ms': 100})
    consumer.assign([TopicPartition(topic, partition, -2) for partition in range(TASK_COUNT)])
    with open(path, 'w', buffering=1) as output:
        while True:
            messages = consumer.consume(1000, .01); now_ms = int(time.time() * 1000); waits = {}
            for message in messages:
                if not message.error(): waits.setdefault(message.partition(), now_ms - message.timestamp()[1])
            for partition, wait_ms in waits.items(): output.write(f'{now_ms} {partition} {wait_ms}\n')

def measure_append_ms(topic):
    producer = Producer({'bootstrap.servers': PROXIED, 'acks': 'all', 'linger.ms': 0, 'log_level': 0}); times_ms = []
    for index in range(21):
        time.sleep(random.random() / 20); start = time.time(); producer.produce(topic, b'', partition=index % 3); producer.flush(); times_ms.append(1000 * (time.time() - start))
    return round(statistics.median(times_ms))

def prepare_output(admin, assignment):
    """Gives the output offsets above OutputIndexer's search distance, as in an application that has run for an hour, and no records."""
    if 'results' not in admin.list_topics().topics:
        admin.create_topics([NewTopic('results', TASK_COUNT, replica_assignment=assignment)])['results'].result()
        producer = Producer({'bootstrap.servers': DIRECT, 'acks': 1, 'linger.ms': 200, 'batch.num.messages': 100000, 'queue.buffering.max.messages': 300000})
        for partition in range(TASK_COUNT):
            for _ in range(265000): producer.produce('results', partition=partition)
            producer.flush()
        time.sleep(3)
    subprocess.run(['java', '-cp', open(ROOT + '/classpath').read(), os.path.dirname(os.path.abspath(__file__)) + '/DeleteRecords.java', DIRECT, str(TASK_COUNT)], check=True, stderr=subprocess.DEVNULL)

def read_metrics(index):
    try: return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f'http://127.0.0.1:{BASE_PORT + 60 + index}/metrics', timeout=5).read().decode()
    except OSError: return ''

def count_tasks(index, phase):
    return sum(map(float, re.findall(rf'^attest_tasks\{{[^}}]*(?i:{phase})\S* (\S+)$', read_metrics(index), re.M)))

def measure_faults(distribution, name, faults):
    directory = f'{ROOT}/{name}'; os.makedirs(directory); attest = distribution + '/bin/attest'; workers = {}
    topics = ['--application-id', name, '--input', name + '-in']; outputs = ['--output', 'results']
    admin = AdminClient({'bootstrap.servers': DIRECT, 'log_level': 0})
    assignment = [[(partition + replica) % 3 for replica in range(3)] for partition in range(TASK_COUNT)]
    for future in admin.create_topics([NewTopic(f'{name}-{suffix}', TASK_COUNT, replica_assignment=assignment) for suffix in ('in', 'probe')]).values(): future.result()
    prepare_output(admin, assignment)
    def start_worker(index):
        open(f'{directory}/w{index}.properties', 'w').write(f'client.id=w{index}\nmemory.budget.bytes=200000000\n')
        workers[index] = start_process([attest, 'payments', *topics, *outputs, '--bootstrap-server', PROXIED, '--name', f'w{index}', '--state-directory', f'{directory}/w{index}',
                                        '--config', f'{directory}/w{index}.properties', '--http-port', BASE_PORT + 60 + index, '--peer-port', BASE_PORT + 80 + index],
                                       f'{directory}/w{index}.log', '-Xmx350m -XX:ActiveProcessorCount=1 ' + os.environ.get('WORKER_OPTIONS', ''))
    def read_samples(): return [tuple(map(int, line.split())) for line in open(directory + '/waits') if line.endswith('\n')]
    def read_acquisitions(): return [line for index in workers for line in open(f'{directory}/w{index}.log') if 'acquired; steps' in line]
    observer = multiprocessing.Process(target=record_waits, args=('results', directory + '/waits'), daemon=True); observer.start()
    load = start_process([attest, 'load', *topics, '--bootstrap-server', DIRECT, '--rate', os.environ.get('RATE', 300), '--duration', '30m'], directory + '/load.log', '-Xmx200m')
    try:
        for index in range(WORKER_COUNT): start_worker(index)
        for number, fault in enumerate(faults):
            wait_until(lambda: all(abs(count_tasks(index, 'running') - TASKS_PER_WORKER) <= 1 for index in workers) and sum(count_tasks(index, 'standby') for index in workers) >= TASK_COUNT)
            time.sleep(7); append_ms = measure_append_ms(name + '-probe')
            # An open transaction of an earlier run can block the observer.
            wait_until(lambda: len({partition for now, partition, _ in read_samples() if now > time.time() * 1000 - 1500}) == TASK_COUNT)
            earlier = set(read_acquisitions())
            victim = number % WORKER_COUNT; fault_ms = int(time.time() * 1000)
            workers[victim].send_signal({'kill': signal.SIGKILL, 'stop': signal.SIGTERM}[fault]); workers[victim].wait(); time.sleep(3.5)
            lines = [line for line in read_acquisitions() if line not in earlier]; steps = {}
            for line in lines:
                for step, time_ms in re.findall(r'(\w+)=(\d+)', line): steps.setdefault(step, []).append(int(time_ms))
            moved = {int(re.search(r'Task (\d+)', line)[1]) for line in lines}
            samples = read_samples()
            def find_longest(start_ms, end_ms): return [max((wait, now - fault_ms) for now, partition, wait in samples if partition == task and start_ms <= now < end_ms) for task in moved]
            stalls = find_longest(fault_ms, time.time() * 1000)
            print(json.dumps({'name': name, 'fault': fault, 'at': fault_ms, 'victim': victim, 'tasks': len(moved), 'R': append_ms,
                              'steady': statistics.median(wait for wait, _ in find_longest(fault_ms - 2000, fault_ms)),
                              'stall': statistics.median(wait for wait, _ in stalls), 'worst': max(stalls)[0], 'visible': statistics.median(now for _, now in stalls),
                              **{step: statistics.median(times_ms) for step, times_ms in steps.items()}}), flush=True)
            start_worker(victim)
        load.terminate(); load.wait()
        check = start_process([attest, 'check', *topics, *outputs, '--bootstrap-server', DIRECT], directory + '/check.log', '-Xmx500m')
        print('check: exit code', check.wait(), open(directory + '/check.log').read().strip().splitlines()[-1][:150])
    finally:
        for process in [load, *workers.values()]: process.kill(); process.wait()
        admin.delete_topics([topic for topic in admin.list_topics().topics if topic.startswith(name + '-')]); time.sleep(2)

def print_requests(start_ms, duration_ms, pattern):
    rows = [line.split() for line in open(ROOT + '/requests.log') if line.endswith('\n')]
    for start, end, client, api, broker, connection, size in sorted(row for row in rows if int(row[1]) >= start_ms and int(row[0]) < start_ms + duration_ms):
        text = f'{int(start) - start_ms:5} {int(end) - start_ms:5} {client} {API_NAMES.get(int(api), api)} b{broker} c{connection} {size}B'
        if re.search(pattern, text): print(text)

if __name__ == '__main__':
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    command, *arguments = sys.argv[1:]
    {'start': start_brokers, 'stop': stop_brokers, 'measure': lambda distribution, name, *faults: measure_faults(distribution, name, faults),
     'requests': lambda start_ms, duration_ms, pattern='': print_requests(int(start_ms), int(duration_ms), pattern)}[command](*arguments)

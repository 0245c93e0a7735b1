#!/usr/bin/python3
"""The first load. 'workers': 13 tasks and 2,500 events/s for one worker on its own core. 'plain': a plain producer, on new topics of 2,048 partitions."""
from limits_harness import *
CORES = sorted(os.sched_getaffinity(0))
if 'workers' in sys.argv:
    N = 13; start_brokers(range(1), 1, heap='800m', cores=CORES[:1]); create_topics([[0]] * N)
    start_worker(0, cores=CORES[1:2]); wait_for_ready([0]); start_observer(N); time.sleep(10)
    start_tool('load', 'load', '--rate', 2500, '--duration', '30s', cores=CORES[2:]); first = time.time()
    for _ in range(8):
        start = time.time(); time.sleep(1.5); write_log(summarize_waits(read_waits(start, time.time())))
else:
    N = 2048; start_brokers(range(3), 3, heap='800m'); began = time.time(); create_topics([[p % 3, (p + 1) % 3, (p + 2) % 3] for p in range(N)]); write_log('created after', round(time.time() - began, 1))
    producer = Producer({'bootstrap.servers': DIRECT, 'log_level': 0})
    for attempt in range(5):
        start = time.time(); cpu = sum(map(get_cpu_seconds, brokers.values()))
        for topic in ('payments', 'merchant-totals'):
            for partition in range(N):
                while True:
                    try: producer.produce(topic, b'x' * 100, partition=partition); break
                    except Exception: time.sleep(.1)
        left = producer.flush(100); write_log(f'write {attempt} to each partition: {time.time() - start:.1f} s, {sum(map(get_cpu_seconds, brokers.values())) - cpu:.1f} CPU s', left)

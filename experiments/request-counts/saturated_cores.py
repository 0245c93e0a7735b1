#!/usr/bin/python3
"""Six workers share two saturated cores. Counts the suspicions, the wrong verdicts and the moves."""
from limits_harness import *
W = 6; N = 24; CORES = sorted(os.sched_getaffinity(0)); RATE = int(os.environ.get('RATE', 12000))
start_brokers(range(1), 1, heap='800m', cores=CORES[:1]); start_proxy(1)
create_topics([[0]] * N)
for index in range(W): start_worker(index, bootstrap=PROXIED, cores=CORES[1:])
wait_for_ready(range(W), 200)
start_observer(N); start_tool('load', 'load', '--rate', RATE, '--duration', '10m', cores=CORES[:1])
for _ in range(int(os.environ.get('BUSY', 0))): start_process(['sh', '-c', 'while :; do :; done'], 'busy', cores=CORES[1:])
def count_lines(text): return sum(read_log(f'w{index}').count(text) for index in range(W))
for _ in range(int(os.environ.get('ROUNDS', 5))):
    if 'restart' in sys.argv and _ >= 2:
        for index in (4, 5): workers[index].kill(); workers[index].wait(); start_worker(index, bootstrap=PROXIED, cores=CORES[1:])
    take_request_counts(); start = time.time(); time.sleep(15)
    counts = group_counts(take_request_counts(), lambda client, api, broker: re.sub(r'^w\d+-|-\d+$', '', client) + ' ' + str(api))
    write_log(summarize_waits(read_waits(start, time.time())), {text: count_lines(text) for text in ('Refuting', 'has been silent', 'Placing task', 'fenced')}, dict(counts.most_common(8)))

#!/usr/bin/python3
"""Three workers with 128 tasks each, and 150 ms for every response. Prints the longest wait before and after a kill."""
from limits_harness import *
N = 384; start_brokers(range(1), 1, heap='600m'); start_proxy(1); create_topics([[0]] * N)
for index in range(3): start_worker(index, bootstrap=PROXIED, java_options='-Xmx600m -XX:ActiveProcessorCount=1 -XX:TieredStopAtLevel=1')
wait_for_ready(range(3), 200); start_observer(N, 2); start_tool('load', 'load', '--rate', 800, '--duration', '10m', '--skew', 0)
time.sleep(40); send_proxy_command('delay 0 150'); time.sleep(10)
start = time.time(); time.sleep(8); write_log('steady', summarize_waits(read_waits(start, time.time())))
start = time.time(); workers[2].kill(); time.sleep(25); write_log('kill', summarize_waits(read_waits(start, time.time())))

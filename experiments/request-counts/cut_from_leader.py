#!/usr/bin/python3
"""Cuts the owner of a partition off from its leader for 7 s, and prints the longest wait of that partition."""
from limits_harness import *
start_brokers(range(3), 3); start_proxy(3)
create_topics([[p % 3, (p + 1) % 3, (p + 2) % 3] for p in range(6)])
for index in range(3): start_worker(index, bootstrap=PROXIED)
wait_for_ready(range(3)); start_observer(6)
start_tool('load', 'load', '--rate', 300, '--duration', '20m', '--skew', 0); time.sleep(15)
for broker in (0, 1, 2) * 2:
    take_request_counts(); time.sleep(2)
    writers = group_counts(take_request_counts(), lambda client, api, target: client[:3] if '-commit-' in client and api == 'Produce' and target == broker else None)
    del writers[None]; victim = writers.most_common(1)[0][0]
    start = time.time(); send_proxy_command(f'cut {broker} {victim}'); time.sleep(7); send_proxy_command('cut -1 none'); time.sleep(1)
    write_log(victim, broker, summarize_waits(read_waits(start, time.time()), {broker})['max']); time.sleep(10)

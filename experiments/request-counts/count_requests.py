#!/usr/bin/python3
"""Counts every request of three workers by sender, with none, one, some and all brokers slow."""
from limits_harness import *
start_brokers(range(3), 3); start_proxy(12)
create_topics([[p % 3, (p + 1) % 3, (p + 2) % 3] for p in range(12)])
for index in range(3): start_worker(index, bootstrap=PROXIED)
wait_for_ready(range(3))
start_tool('load', 'load', '--rate', 600, '--duration', '20m', '--skew', 0); time.sleep(10)
def count_requests(slow_brokers, delay_ms, settling_s=6):
    for broker in slow_brokers: send_proxy_command(f'delay {broker} {delay_ms}')
    time.sleep(settling_s); take_request_counts(); time.sleep(15); counts = take_request_counts()
    for broker in slow_brokers: send_proxy_command(f'delay {broker} 0')
    by_api = group_counts(counts, lambda client, api, broker: api)
    by_sender = group_counts(counts, lambda client, api, broker: re.sub(r'^w\d+-|-\d+$', '', client) + ' ' + str(api))
    write_log(f'{len(brokers)} brokers, {list(slow_brokers)} at {delay_ms} ms: {by_api["ListOffsets"] + by_api["Metadata"]} lookups, {by_api["EndTxn"]} transactions, {sum(counts.values())} requests;', dict(by_sender.most_common()))
    time.sleep(3)
count_requests([], 0); count_requests([0], 700); count_requests([0, 1], 700); count_requests([0, 1, 2], 700)
start_brokers(range(3, 9), 3, heap='160m'); time.sleep(8)
count_requests([], 0); count_requests([0], 700); count_requests([5], 700); count_requests(range(9), 700); count_requests([0], 4000, 22)

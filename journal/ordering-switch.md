# A version that ordered a stage reordered a key's results

A model tester added sessions to `keyBy().toTable()` during a backlog. 2,534 of 10,020 results were out of their key's order.

**Cause.** Records of the former version have no header, so each gets the largest timestamp of all earlier ones, from any task. A slow task's next records had a header with their own, lower time, and overtook them.

**Fix.** Across the switch the offsets decide. A record with a header is raised to the time of those without one. Reading the code showed the reverse too: a record without a header overtook waiting ones with a later time. It now follows the highest waiting key. `OrderChangeTest` has both.

| Option | Why not |
| --- | --- |
| Process a record without a header at once | It would overtake waiting records of its task, and those of earlier releases would lose their order by time |
| Give unordered stages a header | It costs every record of such a job, and 0.4.0 would show it to the processor |
| Raise after every record without a header | On a topic of the user's, another producer's current record would make a task's backlog late |

So such a topic raises keys only from the first ordered execution until a later record is processed, which takes a watermark and so follows every task's switch.

**Cost.** A raised record is spilled to the store. If it waited in memory, a worker of 0.4.0 would read it again under its own key, and take it for processed.

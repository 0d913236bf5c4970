# Tests that failed only sometimes

Two runs of CI each failed in one of 4,800 tests. Repeating the whole suite finds such a test too slowly: one pass takes 40 CPU-minutes, and the last failure had a chance of 1 in 120.
So each suspected cause was planted instead, on six cores of a 32-core machine.

## Methods

| method | runs | tests that failed for a real cause |
| --- | --- | --- |
| more workers than cores, beside other runs | the tests with real processes, once or twice each | 4 |
| stalls: a pytest plugin holds the interpreter lock for 0.15 to 2 s before an iteration of the event loop, or delays a job of a thread pool. The k-th chance in a test has a probability in proportion to 1/k, so short tests are hit as well as long ones | 8 passes of 800 to 2,400 tests | 9 |
| `is_bootstrap_recent` returns False, as after a slow start | the tests with one replica | about 20 |
| the wall clock starts at midnight on a Monday | 2,950 tests | none. Seven failed because file times and etcd kept the real clock |
| 25 repeats of the tests whose noise or label key comes from the operating system | 3,175 runs | none |

libfaketime 0.9.10 makes Python 3.11's `time.sleep` fail, so a preloaded library of three functions shifted the clock. The first stall plugin printed to standard output, which caused six false failures, and showed the fault of `run_in_process` below.

## Causes

| test or part | cause | fix |
| --- | --- | --- |
| three guides, and most tests with one replica | A pilot that starts over 10 s after its bootstrap admits no gateway before an operator's request. Importing PyTorch on a busy machine takes that long, and so does a reader who types. | The guides and the tests send that request. The limit protects against snapshots, so it stays. |
| `test_round_sizes_count_a_rewritten_blob_once` | [a race in the product](bug-concurrent-writes-leave-blob-uncounted.md) | in the product |
| `test_python_sensor_passes_every_rule` | [probably a cancelled request that was sent later](bug-cancelled-request-is-sent-later.md) | in the product; two gateways only for the scenario that needs them |
| `test_moved_blobs.py` | In the product: the hand-over of a moved partition also wrote each blob locally, and a write that ended after the deletion left its file. | It writes only to the peers. |
| `run_in_process` | It replaced `sys.stdout` for all threads, so a log line of the test's event loop could enter a command's JSON. | Output is routed by context. |
| `test_group_changes.py` | A restarted replica was not ready yet, so it rightly lost its vote first. | It waits for the report that the command reads. |
| `budget.lost_assignment` in a fault schedule | The rule did not follow a hand-over to a revoked gateway. | in the checker |
| `test_sums.py` | With a long poll of 10 ms, an owner that was still summing counted as stuck. | The fixture waits for the sums. |
| the forecast's broker test | A new subscriber also got states that the broker was still forwarding. | It records only retained messages. |
| `test_wall_clock.py` | The gateway was restarted before it had stored its files. | It waits for the model and the clock file. |
| `test_request_without_a_command_id_ends_with_its_connection` | The read that it stalls can share a transaction with a heartbeat: 16 of 240 runs with stalls failed. | It stalls the request's own call: none of 160 failed. |
| three tests of `EtcdStore`, and one of the disk's speed | Real timeouts, of which some adapt to earlier latencies. | They are fixed or disabled where the test does not check them. |
| the tiny run of `c_sensors.py` | It waited for a job at a farm's first gateway. A sensor's jobs mostly stay at one gateway, and in a repeat three of that farm's four sensors used the second. The failed run kept no logs. | It kills the gateway that has the most jobs. |

Each pass with stalls still found about one test, so others remain. The last three needed a stall of 0.3 to 0.45 s at a particular moment.

## Durations on two cores

One run each, beside other work on the machine's other cores. `make test` passed in 36 minutes at 8d4beb2b. `make test-benchmarks` passed in 13 minutes at 2a2c0449.
The slowest tiny runs mostly waited for wake windows and offloads, which options now shorten. The earlier figures are from 32 cores.

| tiny run | before, s | after, s |
| --- | --- | --- |
| `group_changes.py` | 319 | 154 |
| `bad_farms.py` | 241 | 59 |
| `large_fleet_commands.py` | 219 | 115 |
| `member_changes.py` | 183 | 62 |
| `running_costs.py` | 137 | under 41 |

A shorter wake window alone gained nothing: rounds still took 33 s, for their offloads.

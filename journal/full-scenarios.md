# The full scenarios before release 0.4.0

## The problem

CI runs only the short forms of `epochkv verify`. The release needed each full form on its final behavior. We had 14 cores of a shared 32-core guest, and under an hour for the final build.
The guest's load average was mostly 70 to 440, so **only one run at peak load is valid, and none shows a pass at the specified size.** No history had a wrong answer or a lost write. Stopped runs may lack their final read.

The scenarios at peak ran with `--zone-cores 1` and a fixed `--rate`, because the default size needs 21 cores, and a search for the capacity ten minutes. We began at the rates of [a calmer machine](peak-scenarios.md#the-new-mechanisms-on-ten-shared-cores),
and lowered them because the cluster did not sustain them without a fault. A rate is therefore no known share of the capacity.

## What they found

- [A light Go client's failover grew slower with each pause of a node](pings-and-route-subscriptions.md#pauses-added-up-in-a-light-clients-timeout), to over 10 s. Fixed.
- [A zone's return paused repeatedly in a saturated cluster](zone-return.md#a-return-to-a-saturated-cluster). Fixed.
- A zone's repair waits while the survivors are overloaded. That is the design, but it means that a repair does not end under every sustained load.
- A slow node's probation restarts with any delay of 40 ms, also one that all nodes have. We infer from the code that this kept a zone, and once a node, without partitions for two minutes.
  The first `zone-gray-slow` shared its cores with the simulator's tests. Not fixed.

**Our mistake** was to give some scenarios too few cores, in order to run more at once. `grow` and `reconnect-storm` on two, and `rack-loss` and `watched-zone-loss` on six, were overloaded by their own load. The final `split-move` and the second `slow-node` shared four cores with `one-way-cut`.
That probably explains their failures, but we did not repeat them. In `split-move`, 5,816 calls failed.

## The final behavior

The servers and clients of `20742ea2` are those of the release. Steal time is that of the run's cores. Lost leases are those of Go clients. The longest wait includes outages that a scenario permits.

| Scenario | Build | Cores | Rate | Duration, s | Steal, % | Lost leases | Longest wait, s | Result |
|---|---|---|---|---|---|---|---|---|
| `rack-loss` | `20742ea2` | 6 |  | 360 | 4 | 5 | 44.4 | Failed: stopped by us, wait, lost leases |
| `watched-zone-loss` | `20742ea2` | 6 |  | 114 | 14 | 15041 |  | Failed: lost leases, generator lag |
| `read-flood` | `20742ea2` | 6 |  | 363 | 18 | 0 |  | Failed: recovery |
| `node-return` | `20742ea2` | 6 |  | 230 | 11 | 0 |  | Failed: wait, generator lag |
| `cpu-starvation` | `20742ea2` | 6 |  | 190 | 16 | 0 |  | Failed: recovery, generator lag |
| `owner-kill` | `20742ea2` | 2 |  | 133 | 12 | 0 | 1.7 | Passed |
| `renewal-overload` | `20742ea2` | 6 |  | 327 | 16 | 79 |  | Failed: recovery, lost leases |
| `owner-pause` | `20742ea2` | 2 |  | 24 | 7 | 0 | 1.2 | Passed |
| `hot-partition` | `20742ea2` | 2 |  | 56 | 4 | 0 | 0.9 | Passed |
| `reconnect-storm-fleet` | `20742ea2` | 6 |  | 41 | 14 | 0 |  | Failed: generator lag |
| `double-change` | `20742ea2` | 2 |  | 8 | 12 | 0 | 0.6 | Passed |
| `empty-disk` | `20742ea2` | 2 |  | 25 | 23 | 0 | 10.9 | Passed |
| `idle-watchers` | `20742ea2` | 6 |  | 145 | 14 | 0 |  | Failed: generator lag |
| `old-disk` | `20742ea2` | 2 |  | 26 | 15 | 0 | 10.8 | Passed |
| `controller-disk` | `20742ea2` | 2 |  | 29 | 16 | 0 | 10.5 | Passed |
| `controller-loss` | `20742ea2` | 2 |  | 40 | 12 | 0 | 4.7 | Passed |
| `controller-rollback` | `20742ea2` | 2 |  | 19 | 17 | 0 | 0.7 | Passed |
| `power-loss` | `20742ea2` | 2 |  | 56 | 7 | 0 | 3.7 | Passed |
| `read-flood-grpc` | `20742ea2` | 6 |  | 381 | 18 | 0 |  | Failed: renewal wait |
| `bad-disk` | `20742ea2` | 2 |  | 43 | 6 | 0 | 2.7 | Passed |
| `read-flood-http` | `20742ea2` | 6 |  | 371 | 20 | 0 |  | Failed: recovery, renewal wait |
| `stalled-disk` | `20742ea2` | 2 |  | 33 | 9 | 0 | 0.5 | Passed |
| `address-swap` | `20742ea2` | 2 |  | 31 | 8 | 0 | 4.7 | Passed |
| `controller-outage` | `20742ea2` | 2 |  | 64 | 6 | 0 | 0.6 | Passed |
| `outage-in-change` | `20742ea2` | 2 |  | 131 | 5 | 0 | 1.4 | Passed |
| `lost-reply` | `20742ea2` | 2 |  | 5 | 10 | 0 | 0.5 | Passed |
| `slow-learner` | `20742ea2` | 2 |  | 26 | 9 | 0 | 1.6 | Passed |
| `slow-node` | `20742ea2` | 6 |  | 255 | 22 | 0 | 2.1 | Failed: stopped by us in its third fault |
| `isolated-holder` | `20742ea2` | 2 |  | 57 | 14 | 0 | 0.5 | Passed |
| `paused-waiter` | `20742ea2` | 2 |  | 12 | 16 | 0 | 0.5 | Passed |
| `slow-watcher` | `20742ea2` | 2 |  | 20 | 10 | 0 | 0.5 | Passed |
| `rolling-restart` | `20742ea2` | 2 |  | 86 | 5 | 0 | 4.6 | Passed |
| `one-way-cut` | `20742ea2` | 4 |  | 1071 | 12 | 0 | 6.3 | Passed |
| `split-move` | `20742ea2` | 4 |  | 807 | 9 | 0 | 74.6 | Failed: wait |
| `fleet-reconnect` | `20742ea2` | 10 | 65,000 | 78 | 22 | 0 | 23.3 | Invalid. Failed: rate not sustained, recovery, renewal wait |
| `overload` | `20742ea2` | 4 |  | 323 | 13 | 0 | 2.6 | Passed |
| `zone-loss` | `20742ea2` | 10 | 50,000 | 146 | 22 | 0 | 15.5 | Invalid. Failed: rate not sustained, recovery, renewal wait, wait, failed calls |
| `zone-restart` | `20742ea2` | 10 | 50,000 | 148 | 27 | 0 | 3.9 | Invalid. Failed: rate not sustained, wait |
| `short-timeout` | `20742ea2` | 4 |  | 29 | 15 | 0 | 4.7 | Passed |
| `slow-node` | `20742ea2` | 4 |  | 338 | 5 | 0 | 3.1 | Failed: wait, handover time |
| `fleet-udp-block` | `20742ea2` | 10 | 30,000 | 55 | 30 | 7 | 15.2 | Invalid. Failed: rate not sustained, lost leases |
| `fleet-cold-start` | `20742ea2` | 10 | 40,000 | 56 | 21 | 0 |  | Invalid. Failed: goodput |
| `zone-gray-paused` | `20742ea2` | 10 | 30,000 | 57 | 21 | 0 | 2.7 | Invalid. No miss |
| `zone-gray-cut` | `20742ea2` | 10 | 30,000 | 120 | 15 | 0 | 1.5 | Invalid. No miss |
| `zone-gray-lossy` | `20742ea2` | 10 | 30,000 | 122 | 14 | 0 | 6.2 | Invalid. Failed: recovery, renewal wait |
| `zone-gray-slow` | `20742ea2` | 10 | 30,000 | 119 | 21 | 0 | 1.5 | Invalid. Failed: rate not sustained |
| `zone-loss-permanent` | `20742ea2` | 10 | 30,000 | 126 | 9 | 0 | 3.0 | Invalid. No miss |
| `fleet-without-udp` | `20742ea2` | 10 | 30,000 | 55 | 1 | 0 | 0.9 | Passed |
| `grow` | `20742ea2` | 10 |  | 42 | 0 | 0 | 0.7 | Passed |
| `reconnect-storm` | `20742ea2` | 10 |  | 55 | 2 | 0 | 5.9 | Passed |
| `fleet-reconnect` | `20742ea2` | 14 | 65,000 | 66 | 6 | 9 | 18.2 | Invalid. Failed: recovery, renewal wait, lost leases |

**No finished run on this build:** `lagging-survivor`, `load-curve`, `peak-capacity`. The short forms of the 30 scenarios that need no cores of their own passed once, on two cores. No mark was removed.

## Earlier builds

"First change" and "Both changes" are `ce433024` with the changes for a zone's return, and `7aa92804` has both. The traced build alternated only power losses and pauses. The timeout fix is `3ebbacc3`.

| Scenario | Build | Cores | Rate | Duration, s | Steal, % | Lost leases | Longest wait, s | Result |
|---|---|---|---|---|---|---|---|---|
| `zone-restart` | `ce433024` | 14 | 67,500 | 366 | 34 | 0 | 15.3 | Invalid. Failed: recovery, wait, failed calls |
| `fleet-reconnect` | `ce433024` | 14 | 101,000 | 107 | 21 | 5336 | 18.5 | Invalid. Failed: rate not sustained, recovery, renewal wait, lost leases |
| `zone-loss` | `ce433024` | 14 | 67,500 | 266 | 23 | 0 | 15.6 | Invalid. Failed: rate not sustained, recovery, renewal wait, wait, failed calls |
| `zone-restart` | `ce433024`, with logging | 14 | 50,000 | 179 | 18 | 0 | 15.1 | Invalid. Failed: rate not sustained, wait, failed calls |
| `fleet-reconnect` | `ce433024` | 14 | 60,000 | 73 | 17 | 0 | 17.3 | Invalid. Failed: rate not sustained, recovery, renewal wait |
| `fleet-reconnect` | First change | 14 | 40,000 | 55 | 13 | 0 | 15.3 | Invalid. Failed: recovery, renewal wait |
| `zone-restart` | First change | 14 | 50,000 | 182 | 12 | 0 | 10.1 | Invalid. Failed: wait |
| `fleet-udp-block` | First change | 10 | 30,000 | 52 | 10 | 0 | 15.1 | Invalid. No miss |
| `one-way-cut` | First change | 4 |  | 1095 | 31 | 0 | 7.0 | Passed |
| `overload` | First change | 4 |  | 321 | 38 | 0 | 2.5 | Passed |
| `zone-gray-paused` | First change | 10 | 30,000 | 59 | 11 | 0 | 2.5 | Invalid. No miss |
| `fleet-cold-start` | First change | 10 | 30,000 | 62 | 15 | 0 |  | Invalid. Failed: goodput |
| `zone-loss-permanent` | First change | 10 | 30,000 | 190 | 19 | 0 | 3.0 | Invalid. Failed: no repair in 2 minutes |
| `split-move` | First change | 4 |  | 418 | 27 | 0 | 6.1 | Passed |
| `zone-restart` | Both changes | 10 | 50,000 | 161 | 16 | 0 | 7.1 | Invalid. Failed: rate not sustained, wait |
| `zone-gray-slow` | Both changes | 10 | 30,000 | 198 | 15 | 0 | 1.7 | Invalid. Failed: no return in 2 minutes |
| `power-loss` | Both changes | 4 |  | 66 | 34 | 0 | 3.8 | Passed |
| `owner-kill` | Both changes | 4 |  | 191 | 29 | 0 | 8.0 | Failed: service after 10 s |
| `double-change` | `7aa92804` | 2 |  | 10 | 20 | 0 | 1.3 | Passed |
| `empty-disk` | `7aa92804` | 2 |  | 27 | 19 | 0 | 11.1 | Passed |
| `hot-partition` | `7aa92804` | 2 |  | 62 | 15 | 0 | 1.6 | Passed |
| `old-disk` | `7aa92804` | 2 |  | 30 | 10 | 0 | 11.2 | Passed |
| `owner-pause` | `7aa92804` | 2 |  | 25 | 22 | 0 | 8.0 | Passed |
| `controller-disk` | `7aa92804` | 2 |  | 31 | 10 | 0 | 10.9 | Passed |
| `controller-loss` | `7aa92804` | 2 |  | 42 | 16 | 0 | 4.6 | Passed |
| `controller-rollback` | `7aa92804` | 2 |  | 20 | 14 | 0 | 1.7 | Passed |
| `bad-disk` | `7aa92804` | 2 |  | 47 | 15 | 0 | 2.9 | Passed |
| `stalled-disk` | `7aa92804` | 2 |  | 34 | 15 | 0 | 0.6 | Passed |
| `address-swap` | `7aa92804` | 2 |  | 34 | 13 | 0 | 5.5 | Passed |
| `controller-outage` | `7aa92804` | 2 |  | 65 | 28 | 0 | 0.6 | Passed |
| `outage-in-change` | `7aa92804` | 2 |  | 133 | 22 | 0 | 1.5 | Passed |
| `lost-reply` | `7aa92804` | 2 |  | 5 | 5 | 0 | 0.5 | Passed |
| `slow-learner` | `7aa92804` | 2 |  | 30 | 15 | 0 | 2.7 | Passed |
| `reconnect-storm` | `7aa92804` | 2 |  | 110 | 11 | 4223 | 30.0 | Failed: lost leases |
| `slow-node` | `7aa92804` | 2 |  | 220 | 17 | 0 | 2.9 | Failed: no return in 2 minutes, handover time |
| `isolated-holder` | `7aa92804` | 2 |  | 60 | 20 | 0 | 0.5 | Passed |
| `paused-waiter` | `7aa92804` | 2 |  | 12 | 24 | 0 | 0.5 | Passed |
| `slow-watcher` | `7aa92804` | 2 |  | 25 | 25 | 0 | 0.7 | Passed |
| `rolling-restart` | `7aa92804` | 4 |  | 51 | 26 | 0 | 2.8 | Passed |
| `short-timeout` | `7aa92804` | 2 |  | 39 | 45 | 0 | 2.0 | Passed |
| `grow` | `7aa92804` | 2 |  | 277 | 11 | 9 | 48.7 | Failed: wait, lost leases |
| `owner-kill` | `7aa92804` | 3 |  | 166 | 28 |  |  | Passed |
| `owner-kill` | `7aa92804` | 3 |  | 167 | 30 |  |  | Failed; the three shared one result file |
| `owner-kill` | `7aa92804` | 3 |  | 169 | 19 |  |  | Failed; the three shared one result file |
| `owner-kill` | Traced, two faults | 2 |  | 99 | 11 | 0 | 1.2 | Failed: service after 10 s, then stopped by us |
| `owner-kill` | Traced, two faults | 3 |  | 98 | 28 | 0 | 1.0 | Failed: service after 10 s, then stopped by us |
| `owner-kill` | Traced, two faults | 14 |  | 98 | 23 | 0 | 5.9 | Failed: service after 10 s, then stopped by us |
| `owner-kill` | Traced, two faults | 14 |  | 96 | 22 | 0 | 2.2 | Failed: service after 10 s, then stopped by us |
| `owner-kill` | With the timeout fix | 4 |  | 134 | 23 | 0 | 3.1 | Passed |
| `grow` | With the timeout fix | 7 |  | 91 | 29 | 0 | 2.7 | Passed |
| `reconnect-storm` | With the timeout fix | 7 |  | 124 | 30 | 0 | 12.2 | Passed |

## Python and Java holders

A small program in each language joined the clients' network namespace, on the generators' cores. Each of its clients had its own connections, and acquired 15 leases with the default TTL before the fault.
It read each handle's remaining time four times a second until the main job ended. All Java clients shared one JVM. Their calls are not in the checked history.

| Scenario | Build | Rate | Python: processes × clients | Lost leases | Least remaining time, s | Java clients | Lost leases | Least remaining time, s | Go: lost leases |
|---|---|---|---|---|---|---|---|---|---|
| `zone-loss` | `ce433024` | 67,500 | 3 × 100 | 0 of 4,500 | 6.4 | 300 | 0 of 4,500 | 8.6 | 0 |
| `zone-loss` | `20742ea2` | 50,000 | 10 × 20 | 0 of 3,000 | 10.5 | 200 | 0 of 3,000 | 12.4 | 0 |
| `fleet-reconnect` | `ce433024` | 101,000 | 3 × 100 | **4,489** of 4,500 | 0 | 300 | **1,419** of 4,500 | 0 | **5,336** of 116,535 |
| `fleet-reconnect` | `ce433024` | 60,000 | 3 × 100 | **3,483** of 4,500 | 0 | 300 | **36** of 4,500 | 0 | 0 |
| `fleet-reconnect` | First change | 40,000 | 10 × 20 | 0 of 3,000 | 3.0 | 200 | 0 of 3,000 | 3.7 | 0 |
| `fleet-reconnect` | `20742ea2` | 65,000 | 10 × 20 | 0 of 3,000 | **0.2** | 200 | 0 of 3,000 | 3.7 | 0 |
| `fleet-reconnect` | `20742ea2` | 65,000 | 10 × 20 | **2** of 3,000 | 0 | 200 | **237** of 3,000 | 0 | **9** of 75,000 |

The generators' cores were full in every `fleet-reconnect`. A Python client makes a TLS handshake with each of its owners, about 900 for a process of 100 clients, and each such process used 27 s of CPU time in under a minute.
We changed the rate and the processes together, so the runs do not show whether the nodes or the holders were the limit. The last run had 14 cores and only 4% of steal time, and sustained its rate before the cut. So load from other work does not explain these losses, and **`fleet-reconnect` is not met for any language.**

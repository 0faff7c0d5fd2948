# The baseline

| Version | Commit |
|---|---|
| Baseline, before any work on speed | `4dddc0e` |
| 0.1.0, the first release | `c0cf13a` |
| 0.2.0 | `af0bca7` |
| 0.3.0 | The head of `main` |

The first working version is commit `4dddc0e8a847b394c8c47993b86bb76d53b44aec`. It has the whole architecture, with a
goroutine for each connection and no work on speed. Later versions are measured against it with today's generator:

```sh
git worktree add ../baseline 4dddc0e && go -C ../baseline build -o epochkv ./cmd/epochkv
bench/run --server-binary ../baseline/epochkv --rates 50000 -- --profile fleet
```

The machine is a 32-core AMD EPYC KVM guest. Three nodes have four cores each, and 16 partitions. No run had a wrong answer.

| Profile | Offered | Run | Renewal p50 / p99, ms | Read p50 / p99, ms | Server µs/op |
|---|---|---|---|---|---|
| `fleet` | 40,000 | 10 s | 1.6 / 8.8 | 0.6 / 4.5 | 179 |
| `fleet` | 70,000 | 10 s | 2.5 / 10.3 | 1.2 / 7.2 | 110 |
| `fleet` | 100,000 | 10 s | 5.7 / 23.0 | 3.1 / 13.5 | 82 |
| `batched` | 150,000 | 10 s | 1.9 / 5.1 | 1.0 / 3.6 | 46 |
| `batched` | 300,000 | 10 s | 3.5 / 8.5 | 2.3 / 6.2 | 21 |
| `batched` | 450,000 | 10 s | 5.2 / 11.0 | 3.6 / 8.3 | 13 |
| `fleet` | 50,000 | 3 × 60 s | 1.7 to 2.1 / 8.4 to 12.6 | 0.7 to 0.9 / 5.4 to 8.3 | 148 |
| `batched` | 300,000 | 3 × 20 s | 2.8 to 3.3 / 6.9 to 8.0 | 1.8 to 2.1 / 4.8 to 5.7 | 21 |

With its own generator, in three runs of 8 s: `fleet` at 150,000/s had a renewal p99 of 48, 103 and 1,127 ms, and collapsed at 300,000/s
to 12,000 to 30,000 answers a second. `batched` at 600,000/s had a renewal p99 of 15 to 19 ms. The peak RSS of a node was 560 to 610 MiB
on `fleet`, and 280 MiB on `batched`.

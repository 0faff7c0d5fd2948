# Two regressions at full size

## The question, before any machine was borrowed

Why did storing 66 GB take 300 s instead of 189? On one machine, twelve nodes with stalls took 35 s against 39 s of 0.4.0, since its CPU time was the limit.
The borrowed machines were mostly idle, and their tunnels have a delay that this kernel cannot imitate. Twelve nodes with a quarter of the calls in flight are the smallest cluster with the same load for each node.

# A zone's loss and return at a packet limit

At full size, 1.3% of the calls failed while a zone was down. They began 35 s after the loss. A lost zone's repair begins after 30 s, and its pace followed only the CPU time:
the least share was 25 MB/s, or half of a node's packets. [The catch-up now has a rate](../docs/internals/load-control.md#background-work) that follows the queue on the node's links.

# A split is a fork of whatever each member has

## Problem

A split replaces one partition by two while one member may be far behind, recovering, or holding a divergent suffix. Other
systems have lost data here: a child was built from a parent that had not received its last entries, or a filter dropped
deletes. The lagging member is the hard case, because it must still count in the children's later seals.

## Options

1. **Children follow the parent as learners, then take over.** This doubles the memory and the traffic for the duration, and needs
   a freeze, a drain and a fence in the right order. Not built.
2. **Derive the children at the parent's epoch-start entry.** A member that lacks the entry keeps its parent copy, answers seals
   for a child with the parent's position, and is caught up by the child's owner. The controller keeps the lineage until every
   descendant is durable, and seals carry it. This was the first design. It adds a third kind of copy (an ancestor that stands in
   for a child), and a lifetime rule for it. Not built.
3. **Fork at any position.** Chosen.

## Why the third is enough

Think of the protocol as running separately for each hash value; a partition is only a batch of hashes that share messages. For
one hash, a split is an ordinary epoch change, and its log goes on under another name. So a member may turn its parent copy into
two child copies at any moment, in any state. Each child gets the whole log, the promise and the `current` flag, and skips effects
outside its range when it applies them. A lagging parent becomes two lagging children, which ordinary log matching repairs. After
the fork the member drops messages that name the parent, which is indistinguishable from losing them.

What remains of option 2 is that a member must recognise a descendant. Numbering the children of `p` as `2p` and `2p+1`, with a cut
at the midpoint, makes the ID carry the range and the ancestry. The controller stores no lineage, and any message that names a
child proves that the split is active. The cost is that a split cannot choose its cut. Hashes are uniform, so the midpoint halves
the keys, and no cut would divide one hot tag.

On disk the fork is one log record with both children's states. They refer to the parent's snapshot file until each has written its
own, and recovery replays the ancestors' records for each child. No data is copied on disk.

`spec/partition.pml` checks the fork, including a second change on a child before a lagging member has forked.

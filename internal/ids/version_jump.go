package ids

// LossVersionJump is what an accepted loss adds to a partition's version. It exceeds the number of versions that
// lost entries can have used.
const LossVersionJump = 1 << 40

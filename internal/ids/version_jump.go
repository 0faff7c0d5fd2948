package ids

// LossVersionJump is what an accepted loss adds to a partition's version. It exceeds the number of versions that
// lost entries can have used.
const LossVersionJump = 1 << 40

// LossEpochJump separates an epoch that accepts loss from any that the lost copies can have promised.
const LossEpochJump = 1 << 20

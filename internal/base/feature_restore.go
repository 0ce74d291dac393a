package base

// FeatureRestoredBases is the parent in manifests, and the upload of bases while a restore is staging.
const FeatureRestoredBases Feature = 4

// FeatureRestoreSpace is the usable disk space in the answer to the shard query of a restore.
const FeatureRestoreSpace Feature = 4

// FeatureCheckpoints is the local checkpoints, their setting, and the databases that a restore clones from them.
const FeatureCheckpoints Feature = 4

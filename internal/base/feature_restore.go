package base

// FeatureRestoredBases is the parent in manifests, and the upload of bases while a restore is staging.
const FeatureRestoredBases Feature = 4

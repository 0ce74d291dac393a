package base

// FeatureParticipantLists is the compressed list of participants that the shards of a wide transaction keep in their evidence.
const FeatureParticipantLists Feature = 5

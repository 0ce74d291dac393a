package base

// TermEnd is the last committed entry of one term of a Raft log. No term has two leaders, even after
// disks were rolled back, so such a log has every entry up to Index that the leader of Term wrote or held.
type TermEnd struct{ Term, Index uint64 }

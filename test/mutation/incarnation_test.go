package mutation

func init() {
	const corePath = "internal/cluster/incarnation/core.go"
	coreTests, witnessTests := []string{"./internal/cluster/incarnation"}, []string{"./internal/repository/witness"}
	listingTests := []string{"./internal/repository", "-run", "EmptyListings|OmittedManifest"}
	mutants = append(mutants, []mutant{
		{"observation of the incarnation", corePath, "case !c.isUncontested:", "case false:", coreTests},
		{"exclusion of an inherited incarnation", corePath, "if c.isClaimOwn {", "if true {", append(coreTests, "-run", "NoNumberAuthorizesTwo")},
		{"refusal of a second start", "internal/repository/witness/record.go", "case !stored.Start.Accepts(record.Start):", "case false:", witnessTests},
		{"anchor of a sequence", "internal/repository/sequence_head.go", "if anchor > start {", "if false {", listingTests},
		{"check of a list of manifests", "internal/repository/listing.go", "err == nil && !r.isListingLinked(", "false && !r.isListingLinked(", listingTests},
	}...)
}

package kv

// Step and StepCode are the former names of Operation and Code in a TXN.
type (
	Step     = Operation
	StepCode = Code
)

// StepSet is the former name of CodeSet in a TXN.
const StepSet = CodeSet

// Package reconcile makes the local replicas match the topology. It creates, re-forms and erases them, and saves a
// replica or a quarantined state that may hold the last copy of a write.
package reconcile

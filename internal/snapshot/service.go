// Package snapshot runs the state machines of packages barrier and catalog on a real node. It
// carries out their actions, serves the admin routes, and scrubs and sweeps the repository.
package snapshot

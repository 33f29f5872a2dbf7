// Package vaultmodel has only tests. They search every state of small models of the vault's rules, in
// which a Raft group is one actor. Extend a model before changing a rule in journal/ceilings.md.
//
// The larger cases take a minute and a few gigabytes, and run with the flag -all.
package vaultmodel

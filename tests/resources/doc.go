// Package resources checks that real processes survive exhausted limits and signals.
package resources

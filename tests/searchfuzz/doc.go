// Package searchfuzz sends generated searches, scroll ids and mappings to real processes, and checks their memory and CPU time.
package searchfuzz

// Package plan has the wire formats of a compiled query and of one shard's result.
package plan

//go:generate protoc --go_out=. --go_opt=paths=source_relative plan.proto

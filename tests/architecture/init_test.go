package architecture

import (
	"go/ast"
	"go/types"
	"testing"
)

// A package that reads os.Args can take over any program that links it, before main runs.
func TestNoInternalPackageReadsTheArguments(t *testing.T) {
	for filePath, file := range parseSources(t, "internal") {
		for node := range ast.Preorder(file) {
			if selector, isSelector := node.(*ast.SelectorExpr); isSelector && types.ExprString(selector) == "os.Args" {
				t.Errorf("%s reads os.Args, expected a subcommand in cmd/syncset", filePath)
			}
		}
	}
}

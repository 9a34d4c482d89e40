// Package architecture checks the dependency rules of docs/architecture.md against the source files.
package architecture

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"testing"
)

// layers lists directories from the innermost layer to the outermost. A package may import only
// packages of its own layer or an inner one.
var layers = [][]string{
	{"internal/core"},
	{"internal/background", "internal/certificates", "internal/channels", "internal/config", "internal/datadir", "internal/diskspace", "internal/query", "internal/resources", "internal/service", "internal/testutil", "internal/timeutil", "internal/version"},
	{"internal/engine", "internal/metrics", "internal/quarantine", "internal/transport", "internal/wal"},
	{"internal/backup", "internal/controller", "internal/recovery", "internal/scrub"},
	{"internal/node"},
	{"internal/auth", "internal/frontend", "internal/httpapi", "internal/statuspage"},
	{"internal/tools"},
	{"cmd"},
}

// purePackages are the external packages that internal/core may import.
var purePackages = []string{
	"bytes", "cmp", "crypto/sha256", "encoding/base64", "encoding/binary", "encoding/hex", "errors", "fmt", "iter", "maps", "math", "math/big", "math/bits", "slices", "sort", "strconv",
	"strings", "time", "unicode/utf16", "unicode/utf8", "unsafe",
	"github.com/go-json-experiment/json/jsontext", "github.com/twmb/murmur3", "github.com/zeebo/xxh3", "google.golang.org/protobuf/proto",
}

// pureNames restricts the purePackages that also offer I/O or a clock.
var pureNames = map[string][]string{
	"fmt":  {"Appendf", "Errorf", "Sprint", "Sprintf"},
	"time": {"Duration", "Nanosecond", "Microsecond", "Millisecond", "Second", "Minute", "Hour"},
}

// parseSources returns the Go files under directories by path, except for tests and generated files.
func parseSources(t *testing.T, directories ...string) map[string]*ast.File {
	t.Helper()
	root, files := os.DirFS("../.."), map[string]*ast.File{}
	for _, directory := range directories {
		err := fs.WalkDir(root, directory, func(filePath string, _ fs.DirEntry, err error) error {
			if err != nil || path.Ext(filePath) != ".go" || strings.HasSuffix(filePath, "_test.go") {
				return err
			}
			file, err := parser.ParseFile(token.NewFileSet(), path.Join("../..", filePath), nil, parser.ParseComments)
			if err == nil && !ast.IsGenerated(file) {
				files[filePath] = file
			}
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	return files
}

func getImportPath(spec *ast.ImportSpec) string {
	importPath, _ := strconv.Unquote(spec.Path.Value) // The parser has validated the literal.
	return importPath
}

// findLayer returns the index in layers of a package or file, or -1.
func findLayer(relativePath string) int {
	return slices.IndexFunc(layers, func(directories []string) bool {
		return slices.ContainsFunc(directories, func(directory string) bool { return strings.HasPrefix(relativePath+"/", directory+"/") })
	})
}

func TestImportsPointTowardCore(t *testing.T) {
	for filePath, file := range parseSources(t, "cmd", "internal") {
		layer := findLayer(filePath)
		if layer < 0 {
			t.Errorf("%s is in no layer; add its directory to layers", filePath)
			continue
		}
		for _, spec := range file.Imports {
			imported, isLocal := strings.CutPrefix(getImportPath(spec), "syncset/")
			if importedLayer := findLayer(imported); isLocal && (importedLayer < 0 || importedLayer > layer) {
				t.Errorf("%s imports %s of layer %d, expected a layer from 0 to %d", filePath, imported, importedLayer, layer)
			}
		}
	}
}

func TestCoreIsPure(t *testing.T) {
	for filePath, file := range parseSources(t, "internal/core") {
		for _, spec := range file.Imports {
			imported := getImportPath(spec)
			// The HTTP handlers share one Budget.
			isBudgetCounter := imported == "sync/atomic" && filePath == "internal/core/flowcontrol/budget.go"
			if !strings.HasPrefix(imported, "syncset/") && !slices.Contains(purePackages, imported) && !isBudgetCounter {
				t.Errorf("%s imports %s, which is not in purePackages", filePath, imported)
			}
			if spec.Name != nil && pureNames[imported] != nil {
				t.Errorf("%s imports %s as %s, which bypasses pureNames", filePath, imported, spec.Name)
			}
		}
		for node := range ast.Preorder(file) {
			switch node := node.(type) {
			case *ast.GoStmt, *ast.ChanType:
				t.Errorf("%s has a go statement or a channel", filePath)
			case *ast.SelectorExpr:
				if qualifier, ok := node.X.(*ast.Ident); ok && pureNames[qualifier.Name] != nil && !slices.Contains(pureNames[qualifier.Name], node.Sel.Name) {
					t.Errorf("%s uses %s.%s, which is not in pureNames", filePath, qualifier.Name, node.Sel.Name)
				}
			}
		}
	}
}

// The checks must not share a wrong assumption with the server. diskfault only intercepts system calls, and imports nothing itself.
func TestAuditIsIndependentOfServer(t *testing.T) {
	for directory, allowedImports := range map[string][]string{
		"internal/tools/audit":     nil,
		"internal/tools/diskfault": nil,
		"tests/audit":              {"syncset/internal/tools/audit", "syncset/internal/tools/diskfault"},
	} {
		for filePath, file := range parseSources(t, directory) {
			for _, spec := range file.Imports {
				if imported := getImportPath(spec); strings.HasPrefix(imported, "syncset/") && !slices.Contains(allowedImports, imported) {
					t.Errorf("%s imports %s, expected no package of this module but %v", filePath, imported, allowedImports)
				}
			}
		}
	}
}

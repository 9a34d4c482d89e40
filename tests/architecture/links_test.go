package architecture

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	codePattern        = regexp.MustCompile("(?s)```.*?```")
	linkPattern        = regexp.MustCompile(`\]\(([^)#:\s]*)(?:#([^)\s]*))?\)`)
	headingPattern     = regexp.MustCompile(`(?m)^#+ (.*)$`)
	punctuationPattern = regexp.MustCompile(`[^\pL\pN_ -]`)
)

// listAnchors returns the anchors that GitHub gives the headings of a Markdown text.
func listAnchors(text []byte) (anchors []string) {
	for _, heading := range headingPattern.FindAllSubmatch(codePattern.ReplaceAll(text, nil), -1) {
		anchors = append(anchors, strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(string(heading[1])), ""), " ", "-"))
	}
	return anchors
}

func TestMarkdownLinksResolve(t *testing.T) {
	err := filepath.WalkDir("../..", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Name() == "node_modules" {
			return fs.SkipDir
		}
		if err != nil || filepath.Ext(path) != ".md" {
			return err
		}
		text, err := os.ReadFile(path)
		for _, link := range linkPattern.FindAllStringSubmatch(string(codePattern.ReplaceAll(text, nil)), -1) {
			targetPath, anchor := path, link[2]
			if link[1] != "" {
				targetPath = filepath.Join(filepath.Dir(path), link[1])
			}
			if target, err := os.ReadFile(targetPath); os.IsNotExist(err) || anchor != "" && !slices.Contains(listAnchors(target), anchor) {
				t.Errorf("%s: the target of %s does not exist", path, link[0][1:])
			}
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}

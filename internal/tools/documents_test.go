// Package tools pins the linters, and has tests that hold the documents to the tree.
package tools

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	root = os.DirFS("../..")

	codeBlock  = regexp.MustCompile("(?s)```.*?```")
	link       = regexp.MustCompile(`\]\(([^):\s]+)\)`)
	heading    = regexp.MustCompile(`(?m)^#+ (.*)`)
	notInSlug  = regexp.MustCompile(`[^\w -]`)
	goFileName = regexp.MustCompile("`([\\w/]+\\.go)`")
	testName   = regexp.MustCompile(`\b(?:Test|Fuzz|Benchmark)[A-Z]\w+`)
	scriptName = regexp.MustCompile("`(\\w+/\\d+[a-z]?)`")
	// The table of pitfalls leaves out the word Test. No other name in it is that long.
	bareTestName = regexp.MustCompile("`([A-Z][A-Za-z0-9]{19,})[`/]")
	testFunc     = regexp.MustCompile(`(?m)^func (\w+)\(`)
)

// files returns the text of every file whose name ends in suffix, by path.
func files(t *testing.T, suffix string) map[string]string {
	texts := map[string]string{}
	err := fs.WalkDir(root, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && slices.Contains([]string{".git", "bin", "bench/out", "test/e2e/testdata/clients/node_modules"}, name):
			return fs.SkipDir
		case entry.IsDir() || !strings.HasSuffix(name, suffix):
			return nil
		}
		text, err := fs.ReadFile(root, name)
		texts[name] = string(text)
		return err
	})
	if err != nil || len(texts) == 0 {
		t.Fatalf("found no %s files: %v", suffix, err)
	}
	return texts
}

// found returns what the pattern's last group matches, each time.
func found(pattern *regexp.Regexp, text string) (all []string) {
	for _, match := range pattern.FindAllStringSubmatch(text, -1) {
		all = append(all, match[len(match)-1])
	}
	return all
}

func slug(heading string) string {
	return strings.ReplaceAll(notInSlug.ReplaceAllString(strings.ToLower(heading), ""), " ", "-")
}

func TestEveryLinkInADocumentLeadsSomewhere(t *testing.T) {
	documents := files(t, ".md")
	for name, text := range documents {
		for _, target := range found(link, codeBlock.ReplaceAllString(text, "")) {
			file, anchor, _ := strings.Cut(target, "#")
			if file == "" {
				file = path.Base(name)
			}
			file = path.Join(path.Dir(name), file)
			_, err := fs.Stat(root, file)
			names := func(heading string) bool { return slug(heading) == anchor }
			if err != nil || (anchor != "" && !slices.ContainsFunc(found(heading, documents[file]), names)) {
				t.Errorf("%s links to %s, which is not there", name, target)
			}
		}
	}
}

// The journal is left out: it tells of code that was.
func TestTheFilesAndTestsThatADocumentNamesExist(t *testing.T) {
	var known strings.Builder
	for name, text := range files(t, ".go") {
		known.WriteString("/" + name + "\n")
		for _, function := range found(testFunc, text) {
			known.WriteString("/" + function + "\n/" + strings.TrimPrefix(function, "Test") + "\n")
		}
	}
	for name, text := range files(t, ".md") {
		if strings.HasPrefix(name, "journal/") {
			continue
		}
		words := append(found(goFileName, text), found(testName, text)...)
		if name == "docs/internals/pitfalls.md" {
			words = append(words, found(bareTestName, text)...)
		}
		for _, word := range words {
			if !strings.Contains(known.String(), "/"+word+"\n") {
				t.Errorf("%s names %s, which does not exist", name, word)
			}
		}
	}
}

func TestThePageOfKnownFailuresNamesEveryTestThatIsExpectedToFailAndNoOther(t *testing.T) {
	documents := files(t, ".md")
	named := found(testName, documents["docs/reference/known-issues.md"]+documents["docs/internals/undetectable-faults.md"])
	var tagged []string
	for _, text := range files(t, "_test.go") {
		if first, _, _ := strings.Cut(text, "\n"); strings.HasPrefix(first, "//go:build") && strings.Contains(first, "known_failures") {
			tagged = append(tagged, slices.DeleteFunc(found(testFunc, text), func(name string) bool { return !strings.HasPrefix(name, "Test") })...)
		}
	}
	for _, name := range tagged {
		if !slices.Contains(named, name) {
			t.Errorf("%s is expected to fail, and the page does not name it", name)
		}
	}
	for _, name := range named {
		if !slices.Contains(tagged, name) {
			t.Errorf("the page names %s, which is not expected to fail", name)
		}
	}
}

func TestTheScriptsThatThePageOfKnownFailuresNamesExist(t *testing.T) {
	for _, name := range found(scriptName, files(t, "known-issues.md")["docs/reference/known-issues.md"]) {
		if scripts, _ := fs.Glob(root, "test/scripts/bugs/"+name+"-*.sh"); len(scripts) != 1 {
			t.Errorf("the page names %s, which matches %d scripts", name, len(scripts))
		}
	}
}

// Package release pins the tools that release.sh runs.
package release

// Package dashboard holds the page that the admin address serves. It draws the JSON of /cluster.
//
// The scripts are served as they are written. Their types are in comments, which tsc checks.
package dashboard

import (
	"embed"
	"net/http"
)

//go:embed index.html *.css *.js *.svg
var files embed.FS

// policy lets the page load only its own files, and no string become markup or code.
const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"frame-ancestors 'none'; base-uri 'none'; form-action 'none'; require-trusted-types-for 'script'"

// Handler serves the page at / and its files beside it.
func Handler() http.Handler {
	server := http.FileServerFS(files)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", policy)
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Cache-Control", "no-cache")
		server.ServeHTTP(w, r)
	})
}

// Package console serves the web console. It is static files only: the page
// calls the HTTP API with the user's token, and so can do nothing that they can't.
//
// static/uplot holds uPlot 1.6.32 from npm, unchanged, with its licence.
package console

import (
	"embed"
	"io/fs"
	"net/http"
)

//go:embed static
var embedded embed.FS

// contentSecurityPolicy allows only this node's own files and API. Trusted
// Types makes the browser refuse innerHTML and its kin, so that a user's text
// can never become markup.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

// Handler serves the page at / and its files under /console/.
func Handler() http.Handler {
	static, err := fs.Sub(embedded, "static")
	if err != nil {
		panic(err) // the name is a valid path
	}
	files := http.FileServerFS(static)
	mux := http.NewServeMux()
	mux.Handle("/{$}", files)
	mux.Handle("/console/", http.StripPrefix("/console", files))
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		header := w.Header()
		header.Set("Content-Security-Policy", contentSecurityPolicy)
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Referrer-Policy", "no-referrer")
		header.Set("Cache-Control", "no-cache")
		mux.ServeHTTP(w, r)
	})
}

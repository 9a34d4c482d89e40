// Package statuspage serves the embedded status page and the summary that it polls.
package statuspage

import (
	"cmp"
	"embed"
	"mime"
	"net/http"
	"path"
	"sync"
	"time"

	"syncset/internal/core/access"
	"syncset/internal/httpapi/catalog"
	"syncset/internal/httpapi/rest"
)

const (
	// Path is the page's URL path on every node.
	Path = "/_syncset/ui"
	// maxSummaryAge lets all viewers share one round of queries to the other nodes.
	maxSummaryAge = 500 * time.Millisecond
)

//go:embed assets
var assets embed.FS

type page struct {
	catalog *catalog.IndexResolver

	mutex      sync.Mutex
	summary    summary
	expiryTime time.Time
}

// NewRoutes returns the routes. The summary names indices, so it needs the read role on all of them.
func NewRoutes(clusterCatalog *catalog.IndexResolver) []rest.Route {
	get, handlers := []string{http.MethodGet}, &page{catalog: clusterCatalog}
	return []rest.Route{
		{Name: "status_page", Methods: get, Paths: []string{Path, Path + "/{file}"}, Role: rest.RoleRead, IgnoresQuery: true, Handle: serveAsset},
		{Name: "status_page.summary", Methods: get, Paths: []string{Path + "/summary"}, Role: rest.RoleRead,
			AuthorizesIndices: true, Handle: handlers.serveSummary},
	}
}

func serveAsset(call *rest.Call) error {
	name := cmp.Or(call.GetVariable("file"), "index.html")
	content, err := assets.ReadFile("assets/" + name)
	if err != nil {
		return rest.NewError(http.StatusNotFound, "resource_not_found_exception", "the status page has no file [%s]", name)
	}
	header := &call.HTTP.Response.Header
	header.Set("Content-Security-Policy", "default-src 'self'; img-src data:; base-uri 'none'; frame-ancestors 'none'")
	header.Set("X-Content-Type-Options", "nosniff")
	call.ContentType, call.Output = mime.TypeByExtension(path.Ext(name)), append(call.Output, content...)
	return nil
}

func (p *page) serveSummary(call *rest.Call) error {
	if err := call.Authorize(access.AllIndices); err != nil {
		return err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if time.Now().After(p.expiryTime) {
		p.summary = collectSummary(p.catalog)
		p.expiryTime = time.Now().Add(maxSummaryAge)
	}
	call.HTTP.Response.Header.Set("Cache-Control", "no-store")
	p.summary.IsAdministrator = call.Principal == nil || call.Principal.IsAllowed(rest.RoleAdmin, "")
	return call.WriteJSON(p.summary)
}
